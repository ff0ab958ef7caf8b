# Parts that own their state

**Problem.** `Core` had 38 fields and 244 methods in 38 files, and `Link` had 31 public fields of five concerns. Four people were about to change its busiest paths at once.

**Order of work.** The first step changed no behaviour: one routing file and one set of hooks for each part, and a table of links that parts only read. Each part then left `Core` on its own.
The overlay skipped a like-for-like step, since two hops replaced nearly all of it; the old one is at 3df86a0.

| how a part reaches another | verdict |
|---|---|
| callbacks, with state taken out of its table meanwhile | The old way. A nested call silently did nothing. |
| actions only | A hello must open an account and learn its id at once. As actions, every such step is a state of its own. Reasoned only. |
| **borrow lower parts for one call, and queue actions for the rest** | The borrow checker then forbids the circle, and a test can build a part alone. |

One order matters: a closed link is announced before any other action, or a part could run with work on a link that the table no longer has.
For the same reason a hello that replaces a link is queued again behind the closing.

**Libraries.** The slot table needs numbers that are never reused and an oldest entry. `slab` reuses keys, and `slotmap` has no order, so it is a counter on `hashlink`'s linked map, whose
LRU also serves the caches. `governor` was not used for the rate limiter: the core is told the time, rates change between calls, and some costs are known only afterwards.

**What is left.** `core/streams.rs` still holds the limits on streams for each link, and `core/twin.rs` keeps a standby off the network. Both are decisions. The retry budget is not a token bucket,
because work earns it and time does not.
