# A start needs no room for a second `accounts.db`

**Found by** a tester of the fixes to accounts, a model (`restart_needs_room_for_accounts`).

**How it showed.** On a nearly full disk, all rooms got `503` after a plain restart.

**Cause.** A run could append only to a file that it had written itself.

**Fix.** If the copy fails, the run appends to the file that it found. It first cuts a torn end off, and writes the unsynced lines again, which a failed sync may have left only in the cache.

**Tests.** `a_start_needs_no_room_for_a_second_copy`, and the script.

**Cost.** None.
