# A failed write makes the node forget no admin token

**Found by** the tester `disks`, a model (N117, `admin_token_outlives_failed_write`).

**How it showed.** An admin token that was set while the disk failed was not revoked when it was replaced, so a restore revived it.

**Cause.** The error returned before the new token was noted in memory.

**Fix.** Memory changes first. The list counts how much of it is on the disk, and saves the rest with the next change, each minute, and at a stop.

**Test.** `an_admin_token_that_was_set_while_a_write_failed_is_revoked_in_its_turn`.
