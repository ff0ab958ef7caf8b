# The full size again

**The question.** [The last run](where-the-time-goes.md) was worse than 0.4.0's, and the imitation has since [traced that](what-a-fault-costs-the-others.md) to the reads of the hold for order.
Is the regression gone among 40,000 nodes, where a node has five times the links and shares no keepers? What does the profiled build give on real machines, and what does a cut still cost?
It takes the same shape as that run, so that the two compare: 125 machines of eight cores, for one calm minute and one with a cut.

**Later work corrected this entry.** No topic had chapters, and [the hold was a small part of the delay](the-root-keeps-time.md). The overloaded machine was not catching up: [its links had collapsed](a-machine-that-drops-packets.md).

## The run

The program was 6e4427c1, built with `scripts/build-profiled.sh`. So it lacks 168802fa, which keeps streams' frames off silent links. The load had `--one-sender`, as before, and a third of the nodes' ledgers were read after the heal.
Each load ran once, the cut after the calm one on the same network. The hosts took 14% of the median machine, and up to 63%. Twelve machines were cut off from 10 to 24 s.

| phase | limit | half the machines | 90% | the last | up to the 90%: computing, sending, disk, others, stolen, idle | why the last tenth was last |
|---|---|---|---|---|---|---|
| a cold start | 16 s | 64 s | 83 s | 109 s | 55, 20, 1, 12, 10, 2% | Slower: 27% stolen. |
| subscribing | 11 s | 59 s | 60 s | 75 s | 15, 9, 1, 7, 19, 49% | The driver spreads it over a minute, so this shows only its cost. |
| a calm minute: the last answer | 60.1 s | 60.5 s | 62.7 s | 68.6 s | 18, 11, 3, 10, 17, 41% | Not their own cores, which were like the rest. They probably waited for three overloaded machines. |
| its last delivery | 60.1 s | **86 s** | 98 s | 160 s, when the lab gave up | the same | Waiting for others. That even the median waits points to the hold for order. |
| with the cut: the others' last answer | 60.1 s | 60.8 s | 61.7 s | 92 s | 23, 13, 4, 12, 16, 32% | Slower: 32% stolen. |
| its last delivery | 60.1 s | **96 s** | 132 s | 159 s, when the lab gave up | the same | Mostly waiting for others. |

The columns and limits are counted [as before](where-the-time-goes.md). Calm took 420 cores for 125 packets a publish, or 335 µs a packet where it was 390. **The job still costs 3.6 times its floor of 35 packets.**

| single requests; the limit is 85 ms | typical | slowest 1% | refused | the last run | 0.4.0, on 250 other machines |
|---|---|---|---|---|---|
| a publish, in calm | 113 ms | 502 ms | **0.51%** | 784 ms; 0.29% | 442 ms; 0.004% |
| a page | 133 ms | 924 ms | **0.53%** | 1,232 ms; 0.29% | 572 ms |
| a delivery | 201 ms | **15.5 s** | **about 83,500 had not come** | 9.2 s; all came | 2.4 s; all came |
| the others' publish, with the cut | 139 ms | refused | 1.1% | 5.2% | 4.4% |
| the others' page | 201 ms | refused | 3.4% | 11.2% | 9.6% |
| the others' delivery | 260 ms | **35 s** | **about 28,200 had not come** | 39 s; about 700 | 25 s |

| packets a publish | all | deliveries | pages | second copies | acknowledgements | subscriptions | publishes | resends | handshakes | overlay |
|---|---|---|---|---|---|---|---|---|---|---|
| calm | 125 | 28 | 31 | 10 | 20 | 13 | 11 | 6 | 3 | 2 |
| with the cut | 180 | 30 | 38 | 8 | 32 | 22 | 10 | 15 | 13 | 7 |

## What it showed

- **A cut costs the others a fifth as many publishes as before, and a third as many pages.** Refusals peak 4 s after the heal, and not 14. Some of that is the lab, which reads fewer ledgers. Of the failures, 5,074 publishes and 10,593 pages had a quorum.
- **Deliveries are worse, so the regression against 0.4.0 is not gone.** Calm refused almost nothing for 18 s. Then three machines, with 22% to 39% stolen, refused over 1% of their users' publishes, and two still had load averages of 250 over two minutes after the load, while the next one subscribed.
- **Most deliveries that never came were owed to one of those,** whose own list of doubts had 77,244 lines. It sent 22,900 packets a second, against a median of 9,900. The streams that we looked at had said `interrupted`, and were still reading the two busiest topics when the lab gave up, 96 s after the load. So they look late and not lost, but we did not see them end.
  With the cut, the first 40 that the lab lists are all on another machine, which had 51% stolen and sent 23,700 packets a second.
- **The busiest topic was held everywhere from its tenth second.** All 290 of its streams that the other machines' lists name said `interrupted` at 13 or 14 s, and two thirds of the second topic's did. The one that we read was live again at 26 s.
  No honest request had failed in the ten seconds before. The sybils begin at 10 s, freeloaders' publishes are refused by the thousand, and those topics had chapters by the end. We did not trace which it was. [A later reading](the-root-keeps-time.md) found no chapters, and another main cause.
- Two of 90,557 compared checkpoints disagreed 10 s after the heal, and 498 were not observed. No honest link was throttled.
- The second load began with 3,492 subscriptions not live, since the first one's overload had not ended.
- The tunnel's process took 72% and 94% of a core on the two machines that stayed overloaded. If it has one thread, eight cores with 320 nodes are a harder shape than 0.4.0's four with 160.

**Wrong guess.** That a cure on the imitation, where calm has a delivery p99 of 0.5 to 1.4 s in five runs of six, would hold here. The imitation has at most 240 subscribers and a few messages a second in its busiest topic.

## What stands in the way

1. **The hold for order makes one machine's trouble everybody's.** A reader proves by a read that nothing is missing, so a crowd either reads at once or waits for its budget. The proof should come down the feed, once for all.
   Try it first on a workload with the full size's busiest topic, its sybils and its freeloaders.
2. **An overloaded machine does not recover** while its nodes each catch up with the same busy topics.
3. A packet is 14% cheaper, but there are no fewer. Deliveries, pages and acknowledgements are still two thirds of them.
