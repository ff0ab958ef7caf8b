# A tenth of the stores down: what refuses, and why groups stay at five

**Problem.** `harborline-churn.toml` kills a tenth of the nodes at once, and 10 s later brings them back and kills
another tenth. 98.6% of publishes were acknowledged, against 99.9%. Groups with three of five keepers down
explained only 0.9 points.

**Wrong guess.** The rest was taken for routing: dead relays, full stores, slow redials. To check, each refusal was
logged with the fate of its topic's keepers (10,000 nodes, uniform topics, 826 refusals in 42,908 publishes):

| the five keepers | refusals |
|---|---|
| three or more killed in the same wave | 30% |
| three or more killed over the two waves, so that some are back but not caught up | 65% |
| fewer than three touched | 4.5%; probably groups that a join or a leave had changed, which the log did not follow |

So routing seemed to lose next to nothing, but see [below](#two-dead-homes). A restarted store counts only once it has merged from three others that count,
or from all four (`when-a-store-may-answer.md`). With one keeper down and two back, or two down and one back, it
waits for the missing ones, and the group has only two ready keepers.

**Options.** `models/churn.py` gives the share of groups that refuse. The first pair is the workload's first half,
and the second its second half until the dead return. Retries within the 8 s deadline make a run look somewhat better.

| keepers, copies | a tenth down: writes, reads | and a tenth just back: writes, reads | cost |
|---|---|---|---|
| **5, 3** | 0.86%, 0.86% | 5.1%, 5.1% | |
| 6, 3 | 0.13%, 1.6% | 1.6%, 8.8% | a read asks 4 |
| 7, 3 | 0.02%, 2.6% | 0.45%, 13% | a read asks 5 |
| 9, 3 | 0.00%, 5.3% | 0.03%, 24% | a read asks 7 |
| 7, 4 | 0.27%, 0.27% | 3.1%, 3.1% | 4/3 of the disk, and of each request |
| 9, 5 | 0.09%, 0.09% | 1.9%, 1.9% | 5/3: 150 TB for 90 |

A read must meet every write, so with three copies it can spare two keepers however large the group is. Larger
groups move refusals from writes to reads and subscriptions, and multiply them. Only nine keepers meet the gate for
publishes, by refusing up to a quarter of all history. These were worked out, not run.

| also reasoned about | why not |
|---|---|
| Replace a silent keeper in seconds, not an hour. | A new group must fence three old keepers and merge from them. A group that refuses has no three, and the others need no help. Against failures that come one by one it would help, but each replacement copies 15 GB, for 15 minutes. |
| Put the third copy on a store outside the group. | The three that seem dead may be across a partition, answering reads without that message. |
| Let a restarted store take copies before it has caught up. | The best of these: writes would refuse 0.86% in both halves. But its proof would be a vote by a disk that may be old, under a view and an arrival clock that it may have forgotten. It still misses the gate. |

**Choice.** Five keepers and three copies stay, and the gate is missed under this churn. By the same model, 99.9%
holds while under 4.7% of stores are down and restarts do not pile up in one group.

## Two dead homes

The last row above was put down to joins without a look. A second log, of three seeds at 4,000 nodes, sorted all 60,078 publishes by their keepers when they were sent:

| the five keepers | share of publishes | refused, of all publishes: before | after |
|---|---|---|---|
| three or more down | 0.60% | 0.35% | 0.35% |
| some down, and with those just restarted three or more | 2.01% | 0.80% | 0.80% |
| all others | 97.4% | 0.30% | 0.03% |

The two that were traced had two dead homes, and were sent once the relays had noticed. A relay refuses the two together, and a refusal of several keepers was always laid
to the relay. So the origin tried 14 paths to the same two dead stores, and asked the spares after 7 s. Now keepers that fail together give way
once another keeper has been reached, or after four attempts. Nearly all that is left of that row was sent in the half second before the second wave.
The three runs went from 98.1, 98.4 and 98.7% to 98.5, 98.7 and 98.9%, and the full 40,000 nodes from 98.1 to 98.4%.

The middle row is the price of never trusting a disk that has just started: the last message may be on one store that is down and two that came back a moment old.

| reasoned, not built | why not |
|---|---|
| Count a restarted store if the steady keepers compared everything after it fell silent. | It may have been only cut off, and taken writes with the other two. To rule that out, a keeper that is unheard for about 4 s must give up its readiness, so each pause would cost a catch-up. |
| Let it take copies, and fence four keepers of five so that two forgetful ones cannot revive an old view. | Writes would reach 99.1%, and reads gain nothing. A join or leave would stop each group that has two keepers down, which is 8% of them here. |

## With two hops, silent links and numbered lives

Simulator, c064e07, one run each.

| | nodes | acknowledged | target | publish p99 | delivery p99, all topics |
|---|---|---|---|---|---|
| `harborline-outages.toml` | 2,000 | 99.84% | 99% | 172 ms | 1.9 s |
| `harborline-churn.toml` | 4,000 | **98.98%**, from 98.55% | 99.1% | refused | 2.2 s |
| a two-hundredth of the nodes killed each second, for 20 s each | 2,000 | **98.84%** | 99.95% | refused | 2.9 s |

With a tenth down, 0.86% of groups lack three keepers, so the last target needs a silent keeper replaced before a third one fails. Voting one out as soon as two are silent would do that
in a simulator, whose disks are nearly empty. It was not built: a changed group serves nothing until its spares have copied what the two held, which for 15 GB is a quarter of an hour.
[What was done instead](a-third-keeper-fails.md).

## How much is due to routes

Each refusal of the rolling workload (2,000 nodes, 50 s, no subscribers) was sorted by its keepers when it was sent and when it ended. Of 222, routes could explain at most 7. In 65, three keepers were down throughout, and in 39 enough ran but
were catching up. In 111 enough were back before the end. With no retry budget the pauses double, so the last try had come after 4 of the 8 s. One more, a second before the end, took that run from 99.03% to 99.28%; other changes landed between the two.

`harborline-churn.toml` at 4,000 nodes went from 99.19% to 99.59% over the same commits. In the second run one delivery had not come after the drain, which was not traced.
