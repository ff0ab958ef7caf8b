# Limits that follow settled traffic

**Problem.** A limit has to hold all the work in flight and unsigned on a link. That is a few units on most links, and tens of
thousands on a busy one from its first second. Yet whatever a new member gets, a freeloader gets too.

**What grows a limit.** The first plan was signed traffic. Reasoning ruled it out: a freeloader signs everything, and a limit that grows faster than
the debt never binds, even with no gift. Only debt that was *settled* counts, by work in return or by gift. The gift
needs one served request, so a peer that serves nobody has its opening limit and no more, even if the ratio check never hears of it.

**Measured** on a pair of ledgers, from a cold start. "Busy" is 2,500 publishes/s one way, with 60-120 ms round trips and 200-400 ms of work. "Even" is 700,000 units/s
each way, with 6-12 ms round trips.

| variant | busy | even |
|---|---|---|
| no growth | throttled | throttled |
| opening limit 16,000, or 32,000 | throttled | throttled |
| forgive only on the half-second tick | throttled | clean |
| growth capped at 16 times what the peer has signed | clean | 159 throttles |
| growth once the peer has signed for any work | clean | throttled |
| growth from the first checkpoint, even an empty one; forgive at each checkpoint; 64,000 | clean | clean |

The opening soft limit lasts 46 ms on the even link, so even waiting for a second exchange is too long. The cap was meant to stop a
non-signer from widening its window by serving. Requiring one checkpoint does that, and any later growth is paid for in work. A real first checkpoint can take
half a second, though, so growth now starts at once and [stops while a signature is late](holding-and-blaming.md).

**Forgiving to zero was rejected** by reasoning. It would leave nobody in credit, so overload would have no first class, and every quiet link would
need a second checkpoint to record the gift. A sixteenth of the soft limit stays owed.

**A falling limit** would take a convicted freeloader from full service to cut off with no warning. The hard limit therefore stops 1,000 units above
its exposure. It stops closer for a peer that has taken little.

## The finer rules

- The advance lapses while signed debt is past the soft limit.
- A peer that is not blamed is refused for debt only once it has served or refused to.
- One that is held for a signature, for the ratio check or as a new member may still take 64 units, or `base_limit` if it has signed and served before, plus its growth.

## The limits in full

Both apply to its *exposure*: its signed debt, plus these parts.

| part | what it is | how it clears |
|---|---|---|
| reserved | work in flight, and pages that still wait to be sent | It is proven or given up. |
| unsigned | proven work | The peer signs. |
| stale | unsigned work that a broken link left behind, or that checkpoints leave out | The peer signs, or it is slowly written off as the peer signs and works. |
| wasted | failed attempts | It is forgiven, or worked off. |

The first three must fit the limits by themselves, even for a peer in credit. So the hard limit is also the most that a peer can take without signing, however it reconnects.

| peer | soft limit | hard limit |
|---|---|---|
| member | `opening_limit` / 2 + growth | twice the soft limit, plus the advance |
| stranger | `base_limit` / 2 + growth | twice the soft limit |
| [blamed](../docs/internals/ledger.md#standing) | `base_limit` / 2 | `base_limit` |
| blamed, and has not both signed and served | 32 | 64 |

Growth is about eight seconds of the traffic that has been repaid or forgiven. The advance is room for a busy link's first second: two seconds of `gift`, and at most six times `opening_limit`.
With the defaults, a new member's hard limit is 448,000 units.
