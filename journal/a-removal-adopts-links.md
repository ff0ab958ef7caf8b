# A removed sibling's links stay open

**Found by** a model tester. The last step of rebuilding a lost node closed its sign-up links and reset codes, and a user who had been reset had no way in.

**Cause.** Only the series of listed siblings count.

**Fix.** The node that removes another writes its open links again in its own series, a microsecond shorter, since of two records of a link the one that expires first holds. 0.5.0 reads that alike.

**Test.** `rebuild_closes_links`.

To count removed nodes' series was simpler, but would have reopened, at the upgrade, the links that removals under 0.5.0 had closed. An operator who distrusts the removed node is told to run `admin-token`, which closes all.
