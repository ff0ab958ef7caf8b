# Does what passes on imitated machines pass on real ones?

**The question.** Release 0.2.0 collapsed on 50 one-core machines. Today's code meets the gates on eight imitated ones. But the imitation only burns CPU for each datagram:
it has no disk, no tunnel, no machine that loses power, and a sixth of the nodes. One machine cannot show whether 2,000 nodes hold the gates, nor which costs the imitation gets wrong.
Fifty machines are the size at which the collapse was seen, and so the smallest that answers.

## The runs

2,000 nodes, with 40 ms, 2% loss and packets of 1,500 B. Each set of machines ran its rows in this order, and one network served all rows of a commit.

| machines | commit | load | acknowledged | publish p99, ms | delivery p99, ms | packets a publish | median core |
|---|---|---|---|---|---|---|---|
| first | 2b37c2f | realistic | all | 232 | 580 | 115 | 60% |
| | | faults | 89.2% | refused | 52,736 | 196 | 78% |
| | | stress | 38.8% | refused | 16,384 | 12.6 | 100% |
| | | aged | 97.6% | refused | 3,904 | 195 | 79% |
| second | e737e50 | realistic | all | 376 | 1,136 | 116 | 58% |
| | | realistic | 99.85% | 310 | 620 | 112 | 54% |
| | | stress | 50.6% | refused | 13,696 | 13.4 | 99% |
| | | faults | 78.5% | refused | 57,856 | 233 | 86% |
| | 0.2.0 | realistic | 99.88% | 490 | 1,128 | 156 | 64% |

**The answer is no.** The imitation passes its gates, and real machines miss them. 0.2.0 did not collapse on the second set, so one run does not show that the collapse is gone.

**The later commit has the worse p99 and the worse faults.** The two never ran on the same machines, so this may be the machines or a regression. The changes between them, to acknowledgements, second copies and the root's wait,
were tuned on the imitation. Running both on one set comes first next time.

The faults' rows count the 40 machines that had none. In the second, 782 requests went unanswered; those that the report names were a sybil's, and the rest were not looked at. The first had its heal at another time than the check was told, so only the second shows that ledgers agree.

## Where a real core goes

One machine that was half busy, under the realistic load, in percent of the core:

| the nodes' core threads | the machine's tunnel | the nodes' gateways | the machine's own reclaiming of memory | disk syncs | the driver |
|---|---|---|---|---|---|
| 24, of which 17.6 in our code and 3 of that signatures | 11 | 4 | 4 | 3.5 | 1.5 |

The profile is flat, at about 200 µs of our code for each packet. Forty processes probably leave each other no cache. The imitation charges only for datagrams, so it does not show that.

## What a fault costs

| packets a publish | calm | with the faults, first set | second set |
|---|---|---|---|
| pages, with streams' sweeps | 18 to 21 | 39 | 51 |
| subscriptions | 11 to 14 | 30 | 32 |
| handshakes | 0.3 | 19 | 30 |
| acknowledgements | 19 to 22 | 37 | 41 |
| resends | 3 | 15 | 17 |

Recovery doubles the work of machines that have less than half to spare. A machine that comes back needs 30 s of its core for its links alone, and is given requests meanwhile: one sent 56,000 handshake packets for some 6,700 links.
Between the sets, [knocks](knock-before-redialing.md) replaced redials and sweeps got a rate. Both gained in the simulator, and **neither shows here**.
The simulator fails nodes and not machines, and charges nothing for a handshake's arithmetic. It needs both before it can guide this.

## The next questions

Is e737e50 worse than 2b37c2f on the same machines? And what do a build with a profile, and other changes that only touch less memory, save on a real core?
The large machine has other caches, and no tunnel, so neither can be answered there. The first takes the same 50 machines, and the second far fewer.

A third set ran these in order, for 40 s each on a new network. *Main* is 73d2123, which is e737e50 with later fixes.

| build | acknowledged | publish p99, ms | delivery p99, ms | packets a publish | node CPU, s | median core | most stolen |
|---|---|---|---|---|---|---|---|
| main | 99.92% | 584 | 2,272 | 125 | 597 | 62% | 29% |
| 2b37c2f | 99.97% | 464 | 2,336 | 120 | 586 | 58% | 23% |
| main, with a setting for large pages that took no effect | 99.94% | 516 | 2,368 | 119 | 597 | 62% | 25% |
| profiled on this load, with thin LTO | 99.97% | 408 | 1,144 | 121 | 495 | 61% | 26% |
| that, under `nice 5` and `SCHED_BATCH` | 99.97% | 548 | 1,984 | 121 | 487 | 59% | 42% |
| main | 99.99% | 442 | 3,648 | 117 | 578 | 60% | 40% |
| profiled, with huge pages for the heap | 99.53% | 1,256 | 2,928 | 127 | 510 | 62% | 42% |
| profiled, at a fixed address | all | 384 | 1,224 | 116 | 476 | 54% | 50% |

- **No regression shows in calm.** 2b37c2f's one run lies among main's three. Their faults were not compared.
- A profile saves a sixth of the nodes' CPU, but only some four points of the core.
- Huge pages doubled the memory and gained nothing. We had guessed that nested page tables would make them count here.
- A fixed address lets the forty processes share their tables of calls. It may save 4%, which is within the noise and not worth the loss of address randomisation.
- [The hosts' pauses](hosts-that-pause.md) set the p99.

Call graphs from four machines, 6,541 samples of the core's and the gateway's threads, in percent:

| the core's decisions | checking signatures | receiving | sending | sleeping and waking | the gateway and the rest |
|---|---|---|---|---|---|
| 30 | 13 | 15 | 10 | 7 | 25 |

Across those, the allocator has 8. No timer's work reaches 1.

**The limit.** Our own code is about two fifths of a machine's busy time. The rest is the kernel, the tunnel, the driver and the host, and mostly goes by packets. With no code at all, a core that is 60% busy would be at about 36%.
So 40% needs a third fewer packets, and the profiled build too.

Then: do paced links, sources that fill gaps and the memory of slow neighbours hold under real faults? Such gains in the simulator have failed to show before.

A fourth set, some of it without AVX-512, took 59 to 101 s to be ready. We had allowed less, so five machines missed the calm run, and we fetched its repeat before half of the parts were in. **Neither run counts.**
In both, the p99 was seconds: the repeat had two machines over 94% busy, and its good machines had 209 to 406 ms.

Under the faults, 39 of the other 40 machines reported. They kept **96.9%** of their publishes, against 79% before, and 86% of their pages. Packets were still 213 a publish, and deliveries up to 26 s late.
Twelve nodes did not list their peers in time, and 477 requests went unanswered, of which those named were a sybil's.

Does the memory of slow neighbours gain on real machines what it does in the simulator? The imitation has no pauses, and shows only its cost.
[It does not](hosts-that-pause.md#on-real-machines). That fifth set then ran commit ff6092a, which was ready in 23 s.

| network | load | acknowledged | publish p99, ms | delivery p99, ms | packets a publish | median core |
|---|---|---|---|---|---|---|
| first | realistic | all | 288 | 876 | 114 | 58% |
| | realistic | all | 330 | 1,568 | 114 | 58% |
| | faults | 98.96% | refused | 19,712 | 181 | 79% |
| | aged, from 45 machines | 99.93% | 748 | 1,928 | 165 | 72% |
| | stress, from 45 machines | 54.7% | refused | 15,616 | 13.5 | 100% |
| second | aged | 95.3% | refused | 21,760 | 229 | 85% |
| | stress | 18.4% | refused | 29,056 | 14.6 | 100% |

The power cut had ended our script on five machines. So their topics' past was never published, and the first aged run reported 1,532 pages without it. The second had all drivers, and no such page.
Its stress load followed an overloaded run, and is the worst that we have seen. We do not know whether that or the code is why.

**Two deliveries never came in the run with faults:** publish 28834 from n484 to n219, and 59629 from n957 to n279. The driver waits 30 s after its last answer.
They were most likely [minutes late, and not lost](a-source-and-its-entry-that-failed-together.md).

## Overload, and the late deliveries

**The questions.** Does a gate that hears of late requests keep more of the stress load on real cores, and what is the highest rate that holds? Does every delivery come under real faults, now that a stream's path is probed?
The imitation has no tunnel and no disk, so it cannot give that rate. It takes the same 50 machines.

A sixth set had quieter hosts, and was ready in 19 to 21 s. [The stress load's comparisons](many-light-origins.md#on-real-machines) ran on it too. *Early* is 7ae33de0 with the three changes for overload.

| build | load | acknowledged | publish p99, ms | delivery p99, ms | packets a publish | median core |
|---|---|---|---|---|---|---|
| early | realistic | all | **193** | 440 | 113 | 56% |
| | faults | 99.35% | 4,016 | 8,832 | 166 | 71% |
| c7d9d2b6 | stress at 3,000, 4,000, 5,000 a second | all | 167, 342, 976 | | 22, 21, 20 | 52%, 72%, 80% |
| early | the same | all, all, 99.99% | 235, 336, 928 | | 22, 21, 20 | 57%, 69%, 80% |
| eced9fe1 | realistic | all | 205 | 510 | 113 | 57% |
| | realistic | all | 272 | 832 | 113 | 58% |
| | faults, after two stress loads | 99.34% | 7,168 | 15,296 | 181 | 77% |
| | aged, on a new network | 98.6% | refused | 52,224 | 247 | 82% |

The first row is the only run that has met all gates. In the three realistic runs, hosts took up to 15%, 29% and 33% from the slowest machines, and the p99 rose in that order. The two builds did not take turns, so the code may have a part.

No delivery was found missing, though the runs with faults check only a sample of the doubtful ones. In those, 81 and 72 requests went unanswered, and all were sybils'. The named ones ran on the busiest machines, at low priority, so they probably starved.

The aged load again came near [tipping over](an-overload-that-feeds-itself.md), but all its deliveries came.

**We did not go on to 250 or 1,000 machines.** Each size is to run once the last has passed, and at 50 the median core is far above 40%.

## Quiet streams

**The question.** Do a budget that counts streams, and a bound on their starts, keep the aged load and the faults from tipping real machines over?
The imitation has misjudged changes for overload before. Both builds must run on one set of the same 50 machines, since smaller networks relay less.

**It is not answered.** The runs were started, but the machines were closed before we had fetched any results.

## Figures of 0.2.0 and 0.3.0 that the manual had

At the full size, with commit c5215707, the stress load had 3% refused at 80,000 a second, and reached **131,000 of 200,000**. Eight of its deliveries came over 30 s after the load. The aged load has not run there.
The other figures are of commit eced9fe with `--nodes 2000`, on 50 one-core machines with the same network and without link-time optimisation.

| what | target | measured | the median core |
|---|---|---|---|
| `harborline.toml`, two runs | the gates | all; p99s of **205 and 272 ms** for a publish, and 510 and **832 ms** for a delivery; 113 packets a publish | 57%, 58% |
| `harborline-aged.toml`, 5 minutes after a start | the gates | **98.6%**, and 95% of pages; a delivery p99 of **52 s**; 247 packets a publish | 82% |
| `harborline-stress.toml`, 10,000 a second for 15 s | 99.9% at 400 ms | **73%, 78%** | 94% |
| the same at 4,000 and 5,000 a second, on a slightly earlier build | | all at 336 ms; 99.99% at **928 ms** | 69%, 80% |

So the stress load holds up to 4,000 a second. Each machine then sends 1,600 packets a second, of the 2,500 that a full core sends.

On imitated machines:

Commit eced9fe ran three times, and the burst once, on a machine whose other cores were busy. 0.2.0 ran on another, which was idle.

| setting | what | 0.2.0 | 0.3.0 | target |
|---|---|---|---|---|
| a usual day | acknowledged | 68%, 76%, 89% | all | 99.9% |
| | packets a publish | 312, 278, 239 | **115, 114, 114** | 75 |
| | publish p99 | refused | **157, 168, 191 ms** | 130 ms |
| | delivery p99 | 39 s or more | 446, 468, 472 ms | 600 ms |
| `--cost-us 175`: the slowest is saturated | acknowledged | 24%, 31%, 29% | 99.97%, all, **98.8%** | 99.9% |
| | publish p99 | refused | **480, 416 ms; refused** | 200 ms |
| | delivery p99 | never | **4.6, 4.5, 13 s** | 600 ms |
| `--burst`: three times the load for 10 s | recovery | none in 34 s | at once | 3 s |

None of those runs of 0.3.0 had a violation. At 175 µs the aged load [kept that release overloaded](../README.md#known-issues).
