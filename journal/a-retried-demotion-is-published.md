# A retried demotion is published

**Found by** the tester `record`, a model (N18, `retried_demotion_is_lost`). The retry got `200`, and its target stayed a moderator on every other node.

**Cause.** The node had read the failed try from one store, so the retry found nothing to do.

**Fix and cost.** [Every change carries the records that were only read](a-record-that-was-read-is-not-stored.md). For a demotion those include its lists, without which it would hide all of its target's messages.
A move used to carry the four latest removals for the same purpose, without their lists. That is gone.

**Test.** `unstored::the_retry_of_a_demotion_holds`.
