# A start needs no room for a second `accounts.db`

**Found by** a tester of the fixes to accounts, a model (`restart_needs_room_for_accounts`).

**How it showed.** On a nearly full disk, all rooms got `503` after a plain restart.

**Cause.** A run could append only to a file that it had written itself.

**Fix.** If the copy fails, the run appends to the file that it found. It first cuts a torn end off, and writes the unsynced lines again, which a failed sync may have left only in the cache.

**Tests.** `a_start_needs_no_room_for_a_second_copy`, and the script.

**Cost.** None.

**Wrong guess.** That this was all. The script still failed, since each start saved a cursor for each of 1,200 inboxes, and that filled the disk. An inbox's cursor is now saved only with a message.
