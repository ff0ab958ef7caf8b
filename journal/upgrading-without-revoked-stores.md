# An upgrade waited for revoked stores

**Found by** the outside check of 4ed7657.

**How it showed.** After the upgrade from 0.1.0 no store was ready, if a revoked operator's stores stayed off.

**Cause.** 0.1.0 kept revoked stores in their groups. The upgrade takes them out, so they became keepers of an earlier group. Every other disk had just restarted, and so every keeper had to answer.

**Fix.** Reading 0.1.0's state, a store marks the revoked keepers of each group. They count as lost disks, if three others answer and [show no loss](revoked-stores-with-the-last-copy.md). A group with three revoked keepers waits, since they may hold every copy.

It is done only at that upgrade, where their old program cannot link. Later, a revoked store that is silent may be only cut off.

**Test.** `an_upgrade_waits_for_revoked_stores_only_if_they_may_hold_every_copy`.
