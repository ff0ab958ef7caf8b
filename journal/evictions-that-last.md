# Dead stores were listed again

**Found by** the outside check of 4ed7657.

**How it showed.** Stores that had been voted out came back when a voter was revoked or succeeded, or a new operator joined, and stopped their groups. Also, three members anywhere could bar any 32 stores, or vote through places that had no serial.

**Cause.** An eviction is recounted from today's ballots on today's ring. A complaint's position was taken on trust.

**Fix.** The stores around an evicted one sign that they have seen it out, and a newcomer does so before it lists itself. That counts as a vote and is never withdrawn, so every recount finds voters that are near and current.
A voter's successor stands in for its erased listing. A complaint counts only where the store is listed, or where an exhibit, its own signed listing, shows that it was. `revoke` counts only the stores that are live now.

A record that carries its three votes, and is final, was only reasoned about. A node that comes later cannot tell whether those voters were near at the time. Either it recounts on today's ring, which is the bug, or any three members can evict anybody.

**Tests.** `evictions` and `entitlement` in `membership`, and `a_revocation_brings_no_dead_stores_back_to_stop_a_group`. Five of the first fail with witnesses switched off.

**Cost.** About ten more records for each eviction, and three new kinds of record.

**What was left.** An eviction still lapsed if its voters were revoked before any others had seen it. Those cannot tell the votes from ones signed after the revocation, which must not count.
That [has since been mended](votes-that-came-with-a-revocation.md).

Letting the two other voters swear that the third vote came in time does not help. Two members and any revoked key could sign the same, so two would be enough to evict.
Nothing is lost meanwhile: the store is as any dead one, and its fellows vote again.

## The finer rules

The stores within 5 operators of an evicted one endorse the vote, each for the nearest 256 evictions. A place that has no serial gives no vote.
