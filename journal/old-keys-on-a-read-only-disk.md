# Old idempotency keys stopped a start on a read-only disk

**Found by** a tester of the operator's tools.

**How it showed.** Five stores lost power, and one returned on a read-only mount. It exited with "cannot read the idempotency keys", and the other four waited for it. It took users who had sent keys for over ten minutes.

**Cause.** Loading removed overdue files, and took a failure for its own. The checks of [read-only disks](sick-disks.md) had all been shorter than a file's life.

**Fix.** It warns and goes on, as the sweep of a running node does. No other removal at a start can end it, except that of a revoked admin token.

**Test.** `an_old_file_that_cannot_be_removed_stops_no_start`. **Cost.** None.

**Wrong guess: that the folder too must be made later.** Every release makes it at its first start.
