# SQLite's log fits only the states of its file that it follows

**Found by** a model, as [what was left](a-log-belongs-to-one-run.md) of an earlier fix.

**How it showed.** Whole pages had 3 of 33 messages after a backup was copied over a killed node, if it was from the same run, or the node had run 0.3.0.

**Cause.** One id served a whole run, though the log begins anew at each checkpoint. 0.3.0 wrote none.

**Fix.** The id counts transactions, and the file's must lie between the one before the log's first and its last.
If it does not, or neither has any, the file is in doubt: SQLite checks it, and all rooms are read again into it.

**Tests.** `restore_meets_rooms_wal` with `--live` and `--old`, and `a_log_is_not_played_onto_a_copy_from_earlier_in_its_run`.

**Cost.** That check and that read, also when a node that was killed under 0.3.0 is merely upgraded. The read counts in members' quotas. Positions and cursors stay valid.

**Wrong guess:** that dropping the log would do. A copy of a running node's file can be torn by itself.
