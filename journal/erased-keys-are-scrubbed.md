# An erased key left bytes in `accounts.db` (N8)

**Found by** a tester, a model. After an upgrade from 0.4.0, 38 to 40 of 40 moved keys stayed in the file's bytes. After a kill, all stayed in `accounts.db.migrated-…` too.

**Cause.** `secure_delete` zeroes only what is freed while it is on, and the file's old copy was kept for good.

**A wrong guess.** One `VACUUM` at the upgrade seemed enough. But in a trial with SQLite 3.40 and `secure_delete` on throughout, with 300 rows that grew and shrank, 4 of 750 deleted keys stayed in the file. Rebalancing a page can leave a row's old copy behind.

**Fix.** The file has the table `scrubbed` only while it has been written anew since its last erasure. A transaction that erases a key drops that, so a crash or a restored backup forgets nothing, and no file of an earlier release has it.
After the commit the node vacuums the file, and removes `accounts.db.migrated-…` and `accounts.db-journal.unfit-…`. It waits until the users' log is trusted, which then has every key.

**Tests.** `upgrade_keeps_a_moved_key`, also with `--killed`, and `a_scrub_leaves_no_byte_of_a_deleted_row_in_the_file_or_beside_it`, which has a folder as 0.5.0 leaves it.

**Cost.** Rooms wait while the file is rewritten, once at the upgrade and after moves, for at most a twentieth of the time. On a full disk the node warns, serves on, and tries every ten minutes. The file system may keep the old blocks.
