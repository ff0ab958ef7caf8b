# Crashes were held against a signer

**First found by** the outside check of 4ed7657.

**How it showed.** In 10 of 3,000 seeds of crashes and lost disks, honest work was refused.

**Causes.** A demand for a signature was saved, and its time was not. So after our own restart the first request counted as ignoring it, which holds a peer that has never signed.
And a checkpoint that never reached our disk still raised the peer's totals in our book. If the peer then lost its disk, each of its next checkpoints seemed to sign for nothing, and twelve brought blame.

**Fix.** The first reminder after a start counts for nothing. When a link opens, the book falls back to what either side can show, and the rest is stale work.

A node also forgot members past 4,096, signed balances included. It now keeps those.

**Tests.** `three_thousand_seeds_of_random_faults_punish_nobody`, `a_members_checkpoint_outlasts_any_number_of_other_members`.

**A hole in that fix.** Seeds 6331 and 11623 still deferred requests. A node on an empty disk adopted a checkpoint, the link ended before that was saved, and the peer lost its disk too.
The checkpoint was dropped, but its totals stayed in the book. The debtor then signed again for all that it had ever owed, while the creditor's forgiveness was gone. With the sides changed, all of it became stale work.
Now an adopted checkpoint's totals go with it. The test is `a_checkpoint_that_both_ends_lose_leaves_neither_its_debt_nor_its_gifts`.
