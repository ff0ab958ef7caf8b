# What a fault costs the others, on real processes

**Problem.** [Among 40,000 nodes](where-the-time-goes.md) a cut cost the others 5% of their publishes, and even calm refused 0.29%. The simulator showed neither.
`slow_machines.py 0-7 workloads/harborline.toml --faults --cells 32` shows both. On a quiet host, three runs each in turn:

| | 0.4.0 | 3b5018a5 |
|---|---|---|
| calm: acknowledged | 100% | **95%, 88%, 86%** |
| its packets a publish; those of history | 118; 18 | 230; 99 |
| its delivery p99 | 356, 390, 1,600 ms | 28 to 58 s, and 6 and 1,132 never came |
| one core paused half the time: acknowledged | 100% | 100%, 96%, 88% |
| with the faults: acknowledged; packets | 96%, 96%, 94%; 169 to 187 | 86%, 97%, 96%; 175 to 275 |

## What a trace showed

A temporary build, in the commit "Trace what a fault costs", counted each node's errands by purpose and its packets by cause, and logged what each keeper had said to a failed request.

- **The calm run collapsed at its 18th second, eight after the sybils began.** The first publish of a node that has just started says that it may follow an unnamed one. Each subscriber then swept the topic: 240 reads for one message, and 220 a second in all, where users read 60 pages.
- **Those reads passed the users' gate.** Its floor of two a second for each node is eight times the users' whole load. Half failed, went on for several rounds, and were made again.
- **Hardly any failure was the gate's.** Nearly all had two or three keepers on the dead machine, the returning one or the slowest. The slowest is 70% to 80% busy in calm, and a quarter more packets drown it.
- **A dead link was tried nine times.** That was 1,400 packets a second for the others just after a machine died, and kept a cut-off machine full for the whole cut.
- **A returning store lacked its clients for 8 to 15 s.** They knocked every 8 s, and it answered four knocks a second, whoever sent them.
- *Handshakes* in the counters are mostly knocks and resets. Real ones were for new shortcuts, for sybils, and with the machine that had restarted.

## The changes

Each row is one run of the faults alone, on a network a minute old and a host that was building other things. Equal runs differ by a factor of two, so only large differences count.

| build | the others' failures with a quorum | packets a publish | of history | resends |
|---|---|---|---|---|
| 3b5018a5 | 21.7% | 241 | 97 | 15.2 |
| its order reads no pages, but still sweeps | 14.4% | 234 | 88 | 14.0 |
| its order reads nothing | 6.1% | 165 | 37 | 10.4 |
| 24ff496e, whose order has budgets, with the three changes below | 9.0% | 202 | 65 | 10.6 |
| the same, and a full machine's nodes state a backlog of 120 ms | 5.5% | 202 | 70 | 9.7 |
| the three changes, and no node says that it has restarted | **1.1%** | 170 | 37 | 7.8 |
| the same, with that backlog | 2.7% | 163 | 37 | 8.5 |
| 50147a31, whose new keys name no doubt, with the three changes and threefold pauses | 2.5% | 175 | 39 | 9.1 |

| change | by itself |
|---|---|
| Pauses between tries grow fourfold while several links are silent. | Five tries for nine. In its first form, which the table has, resends on silent links fell from 1,330 a second to 690 after the death. |
| A request that lacks a keeper's link has it knocked at, and the keeper answers whatever its pace. | Not measured alone. With all three, returning stores had their clients after 5 to 7 s. |
| A budget for what streams ask in vain under load. | Beside an early form of watchers, which overloaded the network before any fault, failures fell from 64% to 28%. It does not stop reads that succeed, so it did not cure the sweeps. |

The budget charges failures, and not queues. Reasoned: a home's full uplink or one slow machine in twenty would otherwise hold all its streams for good.

**The first form grew its pauses on any silent link.** Five lost packets in a row then ended a link, which a test forbids. Growing threefold, it failed `slow_machines_recover_within_three_seconds…`, at 3.5 s.
Over six seeds that took 0.7 to 3.5 s, against 1.1 to 6.4 without it, and two of each missed. So that test passes by its seed. Its late runs have a crowd's sweeps of the busiest topic.

**Not kept: a backlog for the whole machine.** The kernel runs a light relay at once, so it never slows down for the stores beside it. Stating a backlog at 96% of load was to merge its packets and pace its links. It won one run and lost one.

## With all of it

Commit 06a424c8, one run each, as the script makes them. Before these changes and those to the order, that host's calm run acknowledged 98.2% with 200 packets, and 3.0% failed with a quorum.

| | result | target |
|---|---|---|
| calm: acknowledged; p99 of publishes, pages and deliveries; packets | all; **235,** 368 and 440 ms; **115** | 200, 400, 600; 110 |
| faults: the others' failures with a quorum; packets against calm | **1.05%; 1.42 times** | 0.1%; 1.2 |
| calm after the heal | **not in 15 s** | 5 s |
| promise 3; honest throttles | held, in only 80 sampled checkpoints; 0 | |
| `--one-slow 50`: refused; p99 of publishes and pages; the others' | none; **420 and 556 ms; 264 and 432** | 200 and 400 |
| `harborline-stress.toml` for 20 s: acknowledged | **58%,** and 67% before | all |

Whether that last difference is chance was not found out. Equal runs of that load have differed by a third.
An earlier form had two runs on a quiet host: calm took 114 and 102 packets, and 2.4% and 3.1% failed with the faults. So these three changes have shown no gain in failures beside the order's cure.

## What is left

**A returning machine's stores starve.** Its 34 relays all have work, so each of the six stores gets a fortieth of the core, and a turn every 2 or 3 s. A renewal takes three turns.
The relays' work is some 1,900 lost links of about twelve packets each, and their streams. No pace for each node helps much: at one link a second the machine would need a minute, and entries are replaced after 30 s.
So links must be lost less often, or an entry's be renewed only when it is used. Two thirds of the tries on dead links are streams' frames.

A young network also sends 90 probes a second for 60 publishes, which is about six packets a publish.

## Wrong guesses

- That gates refused the others' requests, as among 40,000. Here they refused a few of the busiest origin's.
- That the hold read because deliveries were late. Nothing was late or lost.
- That the lab's one sender for each node caused it. With 141 more it was no better.
