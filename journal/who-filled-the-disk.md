# `peers --operators` shows the node's own use, and keeps all over a stop

**Found by** a tester, a model (N76).

**How it showed.** Of 20 MB on a disk, it listed 10 MB, and none after a restart.

**Cause.** Only neighbours' work was metered. A meter was saved once it had grown by a sixteenth of its limit, and not at a stop.

**Fix.** What the node's own users store has a meter, which limits nobody and is added to its operator's row. A stop saves every meter that has grown.

**Tests.** `operators_disk_is_wrong`, `a_stop_forgets_no_use`.

**Cost.** One more meter to update for each own write to the own disk.

**Not counted.** What repair copies in has no payer, so the rows can add up to less than the disk's use.
