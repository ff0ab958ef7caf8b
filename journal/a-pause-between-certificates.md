# A node orders no certificate in the first third of the last one's life

**Found by** a tester, a model, in an earlier fix.

**How it showed.** With its clock 70 days ahead, a node ordered one certificate after another.

**Cause.** The library works renewal out from the wall clock, by which each new certificate was due at once.

**Fix.** After a new certificate the node sleeps for a third of its life, on the steady clock. The library renews after a half at the earliest, so a right clock sees no change. A clock that gains an hour still begins anew, for one order.

**Tests.** `acme_after_fast_clock`: one more certificate in 40 s. `a_certificate_is_renewed_without_a_restart` is unchanged.

**Cost.** None. A node with such a clock still orders one at each start.

**Wrong guess.** A fixed pause. A private authority's short certificates would have expired in it.
