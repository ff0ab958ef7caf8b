# Votes that came together with their voter's revocation

**Found by** a model, as what was left of [an earlier fix](evictions-that-last.md).

**How it showed.** Three stores voted a dead one out, and one of them was revoked before the rest had heard of that. The dead store was listed again.

**Cause.** A store endorses only the evictions in a directory that it has built, and it builds one for each pull. If one pull brought the votes and the revocation, no directory had the eviction.

**Fix.** Before a running store builds a directory with new revocations, it builds one without them, and endorses what that shows.

That gives the revoked nothing. The store had not heard of the revocation, so whoever brought the votes could have held it back, to the same effect. Votes that come after it still count for nothing.

**Tests.** `an_eviction_outlasts_voters_that_are_revoked_before_others_see_it`, which was expected to fail, and `a_vote_that_is_brought_in_for_a_revoked_operator_evicts_nobody`.

**Cost.** A store builds one more directory if a revocation comes with other records. No format changes.

**What is left.** The voters list the dead store again until one other store near it has heard from them. A store that has just started endorses only what its first directory shows.

**Wrong guess.** The [planned fix](beyond-the-assumptions.md) was a new kind of revocation, which names the ballots that stand. 0.3.0 could not have read it, and would have made another ring.
