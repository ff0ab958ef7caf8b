# A page is earned as it leaves

**Found by** `stress`, a model (N48).

**How it showed.** After a partition, 24 honest relays caught up from stores at 10 Mbit/s. The stores blamed or throttled 13 of them.

**Cause.** A store earned a page's price as it queued the page. Notes about checkpoints pass pages, so the relay signed again and again without it. Twelve such checkpoints are evasion.
A link that broke also left all of its queue as stale debt.

**Fix.** The price travels with the page, as its *fare*. It stays reserved until the transport cuts the page's first packet, and is released if the link ends before. The ledger's rules are unchanged.

| option, all but the last only reasoned about | why not |
|---|---|
| Let checkpoints wait behind pages | The third promise. |
| Excuse what was earned within the link's reported delay | A cheat can stall one page, and have its publishes excused. |
| Earn at the last packet | A cheat hangs up just before it, on link after link. |
| Earn at the first packet | Chosen. No byte leaves unearned, and an honest peer is at most one batch in each lane behind. |

Other work has no such gap. Proofs of publishes share the notes' queue. A delivery is earned by its receipt. Audits count only answers. Probes have [their own entry](a-full-line-is-no-refusal.md).

A delivery whose receipt never comes, as after an unsubscribe, stays reserved for 40 s and then counts as a failed attempt. That is its price and no more, and it brings no blame. Releasing it would let anybody listen for free.

**Tests.** `a_reader_is_not_held_to_pages_that_wait_for_the_stores_uplink` and `a_fare_is_due_once_its_frame_begins_to_leave`.

**Cost.** One more event for each link and turn in which pages leave. No format changed.
The event first forced a turn, which ended a busy node's rest. It now waits for the next.

Before that, on slow machines whose host was saturated by others, three pairs of runs gave these. The build had other changes to streams too, and the difference was not traced.

| build | acknowledged | packets a publish |
|---|---|---|
| before | 47%, 95%, 79% | 133, 113, 116 |
| after | 4%, 99%, 84% | 109, 156, 151 |
