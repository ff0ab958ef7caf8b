# Count packets and wake-ups, not frames

**Problem.** 4,000 nodes on 100 one-core machines could not carry their share of the load: 99.6% acknowledged, with a
p99 of 1.6 s. Most links carry less than a frame a second, so nothing batched.

**Where the CPU went.** A temporary build counted frames, packets by what QUIC put in them, and turns of the loop.
For each machine and second, at 400 nodes:

| | count | |
|---|---|---|
| frames | 1,900 | 1,060 deliveries, 550 receipts, 170 requests and answers, 90 beats |
| packets | 4,400 | 2,000 with data, 1,900 bare acknowledgements, 220 probes, 110 keep-alives, 80 second copies, 40 of stream credit |
| turns | 4,400 | and 1,800 timers, nearly all for a delayed acknowledgement that then left alone |

A packet cost about 110 µs in all, and over half of that was the machines' tunnel. The nodes' own profile was flat, with
no function above 4%: a turn costs 50 to 80 µs because it starts with cold caches. So there was nothing to tune, only
things not to do.

**Built.**

1. *Receipts wait 2 s* in the core, instead of half a second.
2. *Deliveries wait for company*, but only on a link that has just sent. A few hot topics make most deliveries, so
   those links are busy although the mean link is idle.
3. *A relay's first proofs wait for the last*, for up to 10 ms. The origin needs all three, so this delays nothing.
4. *A quiet link acknowledges in the same turn*, and a busy one waits 25 ms instead of 10 for a frame to ride on.
   A keeper always waits, since its answer is about to leave.
5. *A node that is woken more than 250 times a second rests* between turns.

`main.toml` on one machine that was running other work, so CPU varies by a fifth between equal runs. Counts are
for the network and a second. The first three runs last 20 s, and the others 15 s.

| | packets | turns | cores | publish p99 | delivery p99 | history p50 |
|---|---|---|---|---|---|---|
| before | 323,000 | 158,000 | 12.6 | 139 ms | 178 ms | 113 ms |
| 1 to 4, deliveries every 40 ms | 246,000 | 128,000 | 13.6 | 139 | 219 | 102 |
| and reads wait too | 242,000 | 126,000 | 11.8 | 139 | 221 | **166** |
| 1 to 4 again | 205,000 | 108,000 | 12.7 | 139 | 216 | 95 |
| with a rest of 2 ms | 212,000 | 82,000 | 9.8, 12.0 | 143, 144 | 220 | 101 |
| with a rest of 4 ms | 192,000 | 48,000 | 9.3 | 156 | 231 | 107 |

The 100 machines, for each machine and second:

| | packets | turns | median core | publish p99 | delivery p99 |
|---|---|---|---|---|---|
| before | 5,150 | 4,200 | 74% | 1,616 ms | 20.9 s |
| deliveries every 40 ms, two runs | 3,560, 3,650 | 2,800 | 54%, 57% | 323, 385 | 317, 339 ms |
| every 100 ms | 3,310 | 2,800 | 51% | 238 | 388 ms |

The last two rows also have [admission at the origin](shedding-load.md), and so far fewer hedges.

**With adversaries it was not enough.** `harborline.toml` on the same machines, 60 s (the first, 30 s):

| step | publish p99 | median core | probes for each publish |
|---|---|---|---|
| all of the above | 2,364 ms | 76% | 4.6 |
| fewer probes of peers that do not serve, feeds from two homes, the read cache | 442, 381 | 64% | 1.4 |
| one probe for the packet size instead of four, no second copies for debtors, receipts after 3 s, longer gaps towards a slow peer | 433 | 60% | 1.4 |

The last step saved 5% of the packets, and the p99 did not notice: it depends on whether a busy origin lands on a slow machine.
With two cores a machine, 2,000 nodes had a p99 of 149 ms with adversaries and 141 without, so what is missing is CPU.
Running the nodes as batch tasks, or above the tunnel's priority, changed neither the CPU nor the context switches.

**Choice.** Deliveries wait: they have 600 ms to spend, and the publishes on the same core have 300. A rest of
2 ms, which costs the p99 4 ms. Reads do not wait, as that saved 2% of the packets for 60 ms. Every wait is in proportion
to the round trip, so a local network has none.

**The waits added up.** Delivery p99 on `main.toml` was 304 ms on real processes and 166 ms simulated. A simulator patched to wait likewise gave 310, so a wait on each of three hops was
the whole difference. In that simulator, with the batches that carry only deliveries:

| rule | `main.toml`: p99, batches | `harborline-calm.toml` at 2,000 nodes |
|---|---|---|
| no wait | 167 ms, 703,000 | 188 ms, 893,000 |
| 100 ms on each hop | 310, 239,000 | 377, 766,000 |
| and relays send deliveries twice | 300, 238,000 | |
| and all nodes send in step, relays 30 ms after keepers | 274, 277,000 | |
| 100 ms, but none past 200 ms after the sending | 244, 249,000 | 266, 781,000 |
| the same, on credit that each link repays | 278, 244,000 | 308, 767,000 |
| **120 ms, but none past 80 ms more than the node's median age** | 242, 242,000 | 264, 761,000 |

A fixed age needs right clocks: a node whose clock is ahead would batch nothing. Limits for each link bound that, but lose half the gain, since late messages gather on a few links.
The longer gap pays for the hurried ones, and also batches receipts and subscriptions: 3% fewer batches in all on `main.toml`.
On real processes the p99 became 268 ms. CPU was 229 s before and 222 and 226 s after, in runs of 20 s, which is within their noise.

**Wrong guesses.**
- Stream credit and second copies were the suspects. Together they were 3% of the packets on real machines.
- Fewer packets alone did not lower the CPU of `main.toml`. The rest did.
- At twice what the machines can carry, goodput falls to a third, because the queue is in the tunnel and each link is too quiet to
  measure it. Commit 6a8c1f1 took the median lateness of all links and reported it as a queue. It acknowledged 16% against 17%, and was
  removed. Probably the news comes too late: it needs acknowledgements, which wait in the same queue. [The errands' own lateness](saturated-machines.md#queues-that-no-node-sees) did work.
- The first plan was one acknowledgement for several lone frames. QUIC's sender probes after about a round trip, and
  quinn will not ask for a longer delay than that. A slower repair would also show: one delivery in twelve loses a packet.
  So a lone frame still costs two packets, unless it is [sent lazily](lazy-acknowledgements.md).
