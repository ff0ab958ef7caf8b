# A feed is only a cache

**Problem.** Among 40,000 nodes, a cut of a tenth made the others' deliveries 39 s late at the p99, and some had not come 90 s after the load. No node of that load used [bells](watchers-and-bells.md).

All that told a stream of a missing message was soft state: tips, and word of a death. It was lost with any link on its way, and came back only after a heartbeat of 40 s to four minutes, at each hop in turn.
Three more things could keep a message away for minutes. We found them by reading, and did not trace the large run.

- A read for a tipped message was given up after two failures, and the tip forgotten.
- A read that had failed during a cut was retried at the pace of a crowded network, which falls to one in 8 s.
- Live messages waited behind any read, even one that only checked. One slow keeper so stopped a crowd of 250 for 4 s.

**What was built.** Every subscription has a watcher, which is on the keepers' disks and is rung until it answers. Beside a feed its bells are held back, except after a break that a keeper sees, and for up to 45 s by one *guard*.
A feed without recent messages is dropped when it breaks. A check holds no live message back for over 300 ms, and a late root loses its crowd.

**Decision: rejected.** It shortens the others' tail in the simulator, but [on real processes](#on-real-processes) it is slower and dearer, in calm and with faults. It is commit f483f76c, which the next one reverts.
Three parts stand alone, and are in use: word of a group that is wholly cut off, frames that wait on spared links, and heartbeats at most 57 s apart. What each gains in packets was not measured.

## Figures

Simulated machines at 150 µs a packet, one run each. A tenth are cut off for 14 s. *The others* are spared subscribers of topics with three keepers left.

| 800 nodes, 64 cells | packets a publish | the others: p99 | p99.9 | longest | the victims: longest |
|---|---|---|---|---|---|
| before | 179 | 3.3 s | 7.4 s | 30 s | 32 s |
| bells beside feeds | 200 | 3.2 s | 6.2 s | 12 s | 47 s |
| and checks hold nothing back, and fewer keepers ring | 199 | 1.3 s | 3.1 s | 12 s | 43 s |
| the last form | 192 | 1.0 s | 3.6 s | 18 s | 49 s |
| 400 nodes, 16 cells, 330 µs, four machines of twenty paused for 10 to 30%: before | 139 | 2.6 s | 8.9 s | 22 s | 27 s |
| the same, in the last form | 147 | 1.8 s | 3.7 s | 6.8 s | 43 s |

The last form also has later changes to the hold for order and to links, which *before* lacks. So not all of its gain is its own.
**The victims wait longer, and we did not trace why.** Their longest delays are near a guard's hold, so some break may go unnoticed. Reads at one a second are another suspect.

| 240 nodes, 8 cells | packets, in calm | with the cut | the others: longest |
|---|---|---|---|
| before | 78 | 121 | 13.6 s |
| a guard holds for 2 s for each other topic; any read or break arms three homes | | 156 | 2.0 s |
| it holds by its load; one home is armed | 81 | 142 | 2.7 s |
| it holds by its feeds; a lost leaf rings no others; a stall drops no idle feed | 76 | 129 | 2.5 s |

These runs last 40 s, so most guards' bells fall after them. Over 130 s of calm it is 82 packets before and 87 after.

**So bells shorten the others' tail, and cost 6 to 7% more packets, in calm and with a cut.** The targets of 140 packets with outages and 25 to subscribe are missed: a watcher costs about 12 packets, and the request for tips that it replaces cost fewer.

## On real processes

`slow_machines.py … --faults --cells 32`, six runs each, side by side on a quiet host: f90b6153, and that with the last form but for 35 lines.

| | without it | with it |
|---|---|---|
| calm: publish p99 | 226 to 350 ms | 384 to 4,320 ms |
| its delivery p99 | 0.5, 0.6, 1.4, 1.4, 1.4 and 12 s | 1.4, 2.0, 2.8, 3.0, 11 and 16 s |
| its packets a publish; those of subscriptions | 96 to 117; 10 | 130 to 164; 20 to 27 |
| faults: the others' failures with a quorum | 0.7, 0.8, 0.9, 3.1, 3.8 and 4.2% | 3.3, 4.0, 4.2, 4.7, 7.3 and 12.7% |
| their delivery p99 | 9 to 29 s | 22 to 39 s |
| their packets a publish | 153 to 161 | 184 to 227 |
| deliveries that never came | 0 | 7, in three runs |

The simulator had put the price at 7% more packets, and here it is about a quarter. These networks are two minutes old, so placing watchers is part of that, and an older network might pay less.

## What failed

- **Short holds, and all watchers at once.** On 240 real processes that filled every core before any fault, and 38% of publishes were acknowledged. A feed's watcher now waits for calm, or goes one in 5 s.
- **Repeats of bells fed an overload.** Where answers took seconds, repeats were over half of a slow core's packets, and `an_overload_ends_after_a_step_of_load` failed. A late keeper now waits longer.
- **Dropping every broken feed and reading.** A machine that was cut off then cost 34 to 35 packets of history a publish, against a limit of 30. A new source fills a crowd's gap once, and a read does so for each subscriber.
  So a topic with recent messages still gets a new feed at once, and a dropped one tries a feed before a read.
- **A window of two reads in place of the rate of one a second** on a strained node, with no pace for retries. 37 of 60 requests were still refused a minute after an overload. The rate is back, and the pace applies only to a read that failed in a crowd.
- **Dropping heartbeats on spared links.** The next one was due up to a minute after the heal. One is now kept for the heal.
- **Wrong guess: that word of deaths served only subscribers.** A root that was cut off with its crowd also learned from it that its witnesses were gone. It now tries them when a sink is lost or moves to it.

## Smaller decisions

| question | choice | why not the other |
|---|---|---|
| How does a slow root lose its crowd? | It says that it is late, and only sinks that are not late themselves go. | Its round trips cannot tell it whether all are late, and then moving adds work. |
| Who tells when all five keepers are cut off? | The stores beside them, through their cell's nodes, once. | Asking each cell would cost 26 packets a publish. |
| Does a watcher say that it has a feed? | Yes, and a keeper that restarts does not believe it. | Every first message would ring three homes: about 25 packets a publish in a cold minute, by arithmetic. |

## What it would leave

1. Witnesses still keep state, a restart still reads each topic, and watchers, feeds and reads have a queue each.
2. Nothing could be deleted, and `streams/` grew. Tips also serve strangers and groups of under five stores, so they outlast release 0.4.0 unless those can be watched.
3. A guard's bell is answered. Without that it would cost four packets and not six.
4. A root that returns from a cut ends its sinks, and each pays for a bell and a start later. It could take its witnesses again.
5. A bell past stores that drop bells can still take over a minute (`no_bell_is_long_delayed…`).
