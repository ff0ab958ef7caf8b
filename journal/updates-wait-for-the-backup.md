# A cursor moves only once the list of rooms is known (N23)

**Found by** the tester *operator*, a model. After an old `accounts.db` was restored, `updates` skipped ten of ten messages.

**Cause.** Until the backup was read, the account lacked a room. Its cursor passed that room's numbers all the same.

**Fix.** `updates` with a cursor waits for the backup's first read, and is refused if that fails.

**Test.** `a_cursor_skips_nothing_of_a_room_that_restored_accounts_lack`, and the case `updates_skip_after_old_accounts`.

**Cost.** A node that starts while it is cut off refuses `updates` until it reaches stores. Partial pages still work.
