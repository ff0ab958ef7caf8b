# No journal is played onto a restored `accounts.db`

**Found by** the tester `outside`, a model (N30, `restore_meets_hot_journal`).

**How it showed.** A node was killed in a commit, and a sound backup was copied in. The next start corrupted it.

**Cause.** SQLite plays `accounts.db-journal` onto whichever file has the name.

**Fix.** [Format 2](a-copy-of-the-accounts-is-always-sound.md) has no journal, and heeds none. One that 3d626c98 left beside a file of format 1 may still be needed.
It is played onto a copy, and counts only if that undoes at most one commit, by the counter in SQLite's header. Otherwise it is another file's.

**Test.** `an_earlier_releases_journal_is_played_only_onto_its_own_file`. The script waits for a journal, so it reaches its case only if the killed node is the old program.
