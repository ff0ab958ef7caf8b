# Do less on one core before using more

**Problem.** At the baseline three nodes held about 300,000 publishes a second, with each core thread
full. Each publish cost those threads about 10 µs. BLAKE3 was a quarter of that, copying a fifth, and
the rest was spread thin: an errand, a timer, three locks, two asks, two jobs, two proofs, their frames
and their ledger entries.

All figures are `throughput.toml` for 5 or 6 s on an idle 32-core AMD EPYC, single runs unless two are given.

| step | commit | offered | acknowledged a second | per CPU-second |
|---|---|---|---|---|
| baseline | 79b7df4 | 450,000 | 211,000 | 32,900 |
| SHA-256, a cap on what is unanswered, sized batches | 442ca26 | 400,000 | 284,000 | 48,300 |
| the same with mimalloc preloaded | | 400,000 | 347,000 | 57,100 |
| bundles, before the disk's queue was ordered by class | | 500,000 | 500,000 | 78,600 |
| bundles with 4 ms of disk queue | 3146a01 | 550,000 | 400,000 and 380,000 | 58,300 and 55,900 |
| the same with 12 ms | | 550,000 | 549,000 and 513,000 | 80,700 and 71,800 |

**Cheaper steps gave little.** SHA-256 with the CPU's instructions takes about half BLAKE3's time on
one block, but with sized batches it moved the cost at 200,000 a second only from 45,700 to 47,700 per
CPU-second. On a CPU without those instructions it is the slower hash. mimalloc, which had shown nothing
at 25,000 a second, gave a fifth at saturation.

**Choice: bundles.** No single line was left to fix, so the work had to be shared. Publishes of one turn
with the same keepers are one errand, with one lock and one proof for each keeper. Bundles grow with
the load, as the transport's batches do, and a lone publish is a bundle of one that waits for nothing.

- Each record is still rounded up to a KiB, so no price, limit or fairness figure changes.
- One record can fail its bundle: a bad clock, a crowding topic, a group that has split. The origin then
  tries each alone. Answers for each record would avoid that, but need a lock for each record again.
- Audits sample any record of a bundle, or a keeper could store only the first.
- Hot topics are bundled apart, since they are shed first.
- With many groups, as in `main.toml`, few publishes meet, and bundles gain nothing.

**A core sharded by topic was only reasoned about.** Links, their ledgers and the disk's order belong to
the node, not to a topic, so shards would share them under locks or pay a wake for each crossing. That
raises the cost of the lone message, which is most of real traffic, and the simulator would no longer run
the same interleavings. After bundles the core threads are about a third of the nodes' CPU at peak, level with
the gateway and the log's one writer, so sharding the core alone could not double the rate. Its
upper bound was [measured later](peak-rate.md#sharding-the-core).

**Collapse past saturation.** Nothing capped a link's unanswered requests, so proofs queued behind them
until the link overran and closed. Every errand then retried, and half the core's samples were in the
timer heap. The heap was a symptom: below saturation it is 1%. A link now takes 8 MiB of requests, and an
errand that cannot reach a quorum is refused before any copy is sent.

**The disk's queue stays at 4 ms.** Side by side, 12 ms did much better past saturation, but it is time that a
creditor's write waits behind others', and the overload figures were not taken again with it. In later runs
4 ms held 500,000 a second. Fast disks [got 12 ms later](peak-rate.md#the-disks-queue).

**Wrong guess.** Large enums were to blame for the copying. A call graph showed it spread over a dozen
places, record bytes first, so boxing was dropped.

**Left open then.** A cold start at over 100,000 a second a node often throttles an honest link, and a
throttled bundle can then take seconds. At 5,000 a second the cost is wakes and syncs, 60% of it in the
kernel, and only waiting to fill batches would cut it.

## Proofs of bundles and of wild retries

Publishes that reach the origin together and have the same keepers share one request, a *bundle* of up to 32 KiB. None waits for another. A keeper proves all of a bundle or none.
A retry whose time is far from its origin's clock is put to all five keepers, since one that holds it takes it whatever its time.
