# A log that went back counts once

**Found by** a tester, a model, that attacked e7b81bd1, which had caused it.

**How it showed.** Three stores each lost `log/` in turn, with nothing to copy, and served. After a clean restart all refused reads.

**Cause.** The note in memory keeps the old log's last arrival until the next append, in case the start dies before it has saved. Beside the new process's
state, that arrival read at every start as a log that had gone back alone.

**Fix.** The note also drops that arrival once the store is ready in a span. From then on an append could have dropped it at any time.

**Tests.** `restart_revives_a_mended_loss` failed before. `a_log_that_went_back_counts_until_its_store_is_ready_though_nothing_is_appended` checks the note.

**Cost.** None. The note's format is the same.

**Rejected.** To drop the arrival at the first save: that save need not be the replica's.

**Wrong guess.** That it would do to have the next start see a restore, as it did before e7b81bd1. The script still failed 3 of 3: since b8c128a9, a restore with an empty log counts as a loss too.
