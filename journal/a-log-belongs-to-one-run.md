# SQLite's log is played only onto the file that it was written for

**Found by** the tester of operators' tools, a model. A backup was copied over a killed node's folder. Whole pages had 3 of 33 messages, and a removal through that node voided the other 30 everywhere.

**Cause.** The kill left `rooms.db-wal`, which the backup had none to replace. SQLite laid its new cursors over the old messages.

**Fix.** Each run checkpoints a random id into the file's header, and writes it in every transaction. A start removes a log that shows another id than the file does.

**Test.** `the_log_of_a_kill_is_played_onto_its_own_file…`, and the case `restore_meets_rooms_wal`.

**Cost.** One more page in each commit, and two checkpoints at a start.

**Left open.** A log and a file that both come from 0.3.0 have no ids. Nor is a data folder caught that was copied during the same run.

**Wrong guess:** that a start could always drop the log, since rooms can be read again. It has confirmed read marks.
