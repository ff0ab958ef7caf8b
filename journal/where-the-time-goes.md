# Where the time goes, among 40,000 nodes

**The question.** 0.4.0 missed its latencies at the full size, and a cut cost everybody. Where does the time go there, and do the changes to links, hedging and streams show on real machines? At what load does it break?
One machine cannot say. A node's links grow with the network, its topics share keepers 24-fold among 320 nodes and hardly at all among 40,000, and imitated machines have no tunnel, disk or host.
The table is to be of the main job, so it takes 250 machines of four cores. Four such machines first rehearse the commands.

## The run

250 machines could not be had, so it ran on **125 of eight cores**, with 320 nodes each, 40 ms round trips, 5 ms of jitter, 2% loss and packets of 1,500 B through a tunnel on the same cores.
The program was c5215707 with the first form of 13d562e2, built with `--profile dist`. So it has the hold for order, the new hedging and the links' generations. It lacks the later mends of the hold, and 58dd5201.
No node of this load is known to have used bells, which begin at 64 topics. One network served the calm load, the cut and the stress load, in that order, once each.

**The hosts took 15% of the median machine, and in calm up to 56%.** 0.4.0 did not run on these machines, so where this run is worse than that one, it may be the machines or a regression.

| phase | limit | half the machines | 90% | the last | up to the 90%: computing, sending, disk, others, stolen, idle | why the last tenth was last |
|---|---|---|---|---|---|---|
| a cold start | 16 s | 83 s | 100 s | 168 s | 51, 15, 7, 14, 9, 4% | Slower: 19% stolen. |
| subscribing | 11 s | 54 s | 55 s | 60 s | 18, 9, 1, 9, 20, 42% | The driver spreads it over 55 s, so this shows only its cost, of 20 s of each core. |
| a calm minute: the last answer | 60.1 s | 60.5 s | 60.9 s | 63.3 s | 21, 12, 3, 11, 17, 36% | Slower: 28% stolen, with about the same work. |
| its last delivery | 60.1 s | 65.0 s | 67.7 s | 69.0 s | the same | Slower: 30% stolen. But all waited, probably for held senders. |
| a minute with a tenth cut off from 10 to 24 s: the others' last answer | 60.1 s | 62.0 s | 64.1 s | 69.8 s | 27, 14, 4, 15, 15, 25% | Slower: 21% stolen. |
| its last delivery | 60.1 s | 94 s | 149 s | 171 s | the same | Not their own cores, which were like the rest. They waited for others, and we did not trace for what. |
| 30 s of stress: the last answer | 30.1 s | 35.2 s | 36.3 s | 37.7 s | 35, 16, 8, 15, 12, 14% | Slower: 24% stolen. |

*Computing* is the nodes' own code, and *sending* the kernel's work for them. *Others* is what is left: the tunnel, the driver and the adversaries. The kernel charges some stolen time to processes too, so that is too low on the worst machines, and even negative.
Idle cores wait for requests, since the load is open. A node's thread waited 0.8 ms for a core each time that it woke in calm, 3.9 ms on the last tenth, and 11 ms during the start.

| single requests | limit | typical | slowest 1% | 0.4.0 on other machines |
|---|---|---|---|---|
| a publish, in calm | 85 ms | 119 ms | **784 ms**; 0.29% refused | 101 and 442 ms; 0.004% |
| a page | 85 ms | not kept | **1,232 ms**; 0.29% refused | 572 ms |
| a delivery | 85 ms | not kept | **9.2 s**; all came | 2.4 s |
| the others' publish, with the cut | 85 ms | 179 ms | **5.2% refused,** nearly all though their group had a quorum | 167 ms; 4.4% |
| the others' page | 85 ms | | **11.2% refused** | 9.6% |
| the others' delivery | 85 ms | | **39 s** | 25 s |

The median machine's users had a publish p99 of 396 ms in calm, and nine in ten had 600 ms or less. The tenth with the worst had 41% stolen, against 16%.

**How the limits were counted.**

- A request crosses two links and comes back, at 42.5 ms each. A sync takes under 1 ms.
- A start: checking the directory's signatures takes 0.39 s on a fast core, by [a profile](silence-ends-a-generation.md), and a core has 40 nodes. Links are left out.
- Subscribing: its 20 s, at the 25 packets that a watcher needs in place of about 45.
- CPU: calm took 470 cores for 121 packets a publish, or 390 µs a packet with the tunnel. The modelled floor of 35 packets would take 136 cores. **So the job costs 3.5 times its limit, at today's price of a packet.**

| packets a publish | all | deliveries | pages | second copies | acknowledgements | subscriptions | publishes | resends | handshakes | overlay |
|---|---|---|---|---|---|---|---|---|---|---|
| calm | 121 | 28 | 31 | 10 | 19 | 13 | 11 | 5 | 1 | 2 |
| calm, 0.4.0 | 134 | 28 | 30 | 24 | 21 | 12 | 10 | 3 | 1 | 2 |
| with the cut | 191 | 29 | 47 | 7 | 33 | 24 | 10 | 17 | 11 | 8 |
| with the cut, 0.4.0 | 193 | 30 | 36 | 12 | 33 | 24 | 11 | 17 | 17 | 8 |

## Where it breaks

`harborline-stress.toml` was offered in three steps of 10 s. The worst driver ran up to 17 s late, so the last step was not fully offered in time.

| offered a second | acknowledged a second | refused | the median machine |
|---|---|---|---|
| 80,000 | 77,000 | 3% | 82% busy |
| 120,000 | 110,000 | 4% | 89% |
| 200,000 | 131,000 | 30% | 90% |

It does not collapse, and had answered nearly all 4 s after the load. Eight deliveries came only after the lab's deadline, and 291 subscriptions were not live at its start. A publish took 18.6 packets, at 300 µs each. With only the 9 of the publish and its delivery, the cores that the hosts left would carry about 325,000 a second.

## What it showed

- **A cut is still not contained.** The links' generations took a third off the handshakes, and pages took more than that back. Refusals peaked 14 s after the heal, and had not ended 36 s after it. The simulator's tenfold gain in failures does not show.
- **The cut broke promises.** About 704 deliveries, by a sample, had not come when their drivers gave up, and 40,511 came only after the lab's deadline. Three of 227,197 compared checkpoints disagreed after 10 s, 134,006 could not be observed, and 683,673 were left out of the sample. 143 requests of sybils got no answer. No honest link was throttled.
- **The lab disturbs the heal.** Answers fell by a half at 25 s and by up to a third at 33 to 36 s, which is when it reads all ledgers. It should read a sample of the links.
- Fewer second copies saved 14 packets in calm, as the simulator said. Whether that cost latency cannot be told from this run.
- The calm delivery p99 is near the 10 s for which a failed publish holds its sender's next. The lab has one sender for each node, so 0.29% of failures could do that. This is a guess.
- The first start filled 8 GiB on each machine, since a relay's `state.redb` took 18 MB. Two nodes then aborted, with nothing in their logs, which were on the full disk too.
- One machine's driver never ended after the cut, and its machine stayed 81% busy. Its users are missing from the last two loads. We did not trace it.

**Wrong guess.** That eight cores with twice the nodes would do as well as four. Their disks were no larger, which cost a start.

## What to do next

Machines were not idle for long, but neither were they full in calm: the tail belongs to hosts that take a third or more, and to all who wait for them.

1. Run 0.4.0 and main in turn on one set of machines, before any more tuning. Fifty would show whether the hold or the hedging is a regression.
2. Give each machine less to do. Deliveries, pages and their acknowledgements are two thirds of the packets, and our own code is nearly half of a packet's price.
3. After a cut, reads and subscriptions are 27 of the 70 extra packets, and acknowledgements and resends another 26. Feeds must be dropped and not moved, which is [not built](a-quiet-topic-has-no-feed.md).
