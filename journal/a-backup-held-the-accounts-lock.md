# A backup to a slow disk stopped rooms (N117)

**Found by** a tester, a model.

**How it showed.** While `ledgerpost backup` synced its copy, calls waited 5 s, and rooms then went out of service.

**Cause.** It held SQLite's shared lock, which keeps every commit out, until the copy and its folder were synced.

**Fix.** It reads the file into memory under the lock, and writes the copy afterwards. `users.db` is copied the same way.

**Tests.** `slow_backup_stops_rooms`: reads now wait 0.2 s at most.

**Cost.** The command holds the file in memory.
