# A segment that was put back got no copies

**Found by** a model that followed the manual.

**How it showed.** Three stores lost a segment. One got it back while it ran, and the others gave theirs up. Its messages kept one copy, and whole pages lacked some.

**Cause.** Homes compare when a fellow comes, goes or restarts. Nothing told them that a log had regained messages.

**Fix.** Stores that still refuse reads [merge from it again](a-loss-is-inherited-and-ends-with-one-copy.md). For all others, a beat counts how often the log's damage has ended, and homes compare when that changes.

**Tests.** `segment_put_back_is_not_repaired` and `files_that_come_back_after_they_were_given_up_get_three_copies`.

**Cost.** A byte in each beat. If other damage remains, or on 0.3.0, the copies wait for the comparison that comes every 10 minutes.

**Wrong guess.** That a log which shows no damage after a start was always moved away. Its manifests may have been put back. It now counts as another log only if it is empty, or if the resume note or a fellow shows it to be old.

**Not mended.** Manifests are read only at a start (`manifest_put_back_is_ignored`). Three stores that each lose all of `log/` count no damage, and serve what they have, like three on empty disks.
