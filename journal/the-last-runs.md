# The last runs

## On 25 machines

**The question.** Do proofs that go straight to the origin, and tighter hedges, shorten a publish where hosts pause and a tunnel carries the packets? The imitation has neither, and has misled before.
Do the mends for links that collapse and for late feeds hold there?
Does a month's load hold, and one in which the busiest nodes also follow most topics? If they fail here, the full size need not be asked.

They had four cores each, and ran 4,000 nodes in 32 cells for 40 s. [The straight proofs' entry](proofs-go-straight-to-the-origin.md#on-real-machines) has the seven runs of `harborline.toml`. Two of them kept one machine's part only, since our script ended drivers that were still listening for refused publishes.
Both had refusals, and both had the first form of straight proofs, so the five whole runs flatter that design. The mend for collapsing links was not ready for these machines.

| with straight proofs, and the streams of 156f5089 | acknowledged; pages | p99 of a publish; a page; a delivery | packets | of history; subscriptions; acknowledgements |
|---|---|---|---|---|
| `harborline.toml`, the better run | all | 176; 354; 476 ms | 119 | |
| subscriptions that are Zipf over nodes | 99.92%; 99.94% | 676; 908; 19,456 ms | 195 | 44; 46; 38 |
| a month's load | 99.0%; 94.5% | 5,792; refused; 12,928 ms | 283 | 104; 55; 50 |

**Both fail here, so neither went to the full size.** The machines were 75% and 80% busy, and those with the busiest origins refused. The packets say why, though we traced neither.
A month's pages are full and cross chapters, so history takes four times the packets. In both loads many nodes follow over 64 topics, whose streams begin with a watcher. All of those topics wake within the same 40 s, each with a bell, a read and a new feed, which a network that had run for an hour would not see at once. The uneven run also began with 1,753 subscriptions not live.

## The full size

**The question.** Do the last mends end the regression against 0.4.0, on the same machines and in its own shape of 250 with four cores? What do a cut and a power loss cost the others, and how much of the stress load holds?

Commit 8df6a647, built with its profile, ran on 250 machines with `--one-sender`. Release 0.4.0 ran just before it on the same machines, **as a plain release build**, without the profile that saves about a quarter of the CPU. Each load ran once, so the order and the hosts' moods are not controlled for.
Two small mends came later, to a throttled stream's pauses and to a chapter's marks. The visit took 520 core-hours.

| calm | 0.4.0, on earlier machines | 6e4427c1, on 125 of eight cores | 0.4.0, here | now | target |
|---|---|---|---|---|---|
| the hosts took, of the median machine | | 14% | 1% | 1% | |
| acknowledged | 99.996% | 99.5% | all | all | 99.9% |
| publish p50, p99, p99.9, ms | 101, 442 | 113, 502 | 99, 207, 426 | **74, 157, 260** | 200, and then 150 |
| delivery p99, ms | 2,400 | 15,500 | 528 | **410** | 600 |
| page p99, ms | 572 | 924 | **320** | 334 | 400 |
| packets a publish | 134 | 125 | 131 | **112** | 110 |
| the median machine's CPU | 55% | 58% | 56% | **50%** | 48% |
| publishes a CPU-second | | 34 | 32 | **38** | |
| all ready from cold | 169 s | 109 s | 109 s | **99 s** | 60 |

**Most of the fall from 442 or 502 ms is the machines.** 0.4.0 itself has 207 on these. Our own gain is from there to 157, of which 25 ms is the trip that straight proofs save. The CPU's gain is no more than the profile would give 0.4.0.
These hosts were too quiet to show whether the mends for collapsing links and silent sources end the last run's 15 s. No machine collapsed, with either release.

| a tenth fail: the others' users | cut off, with 0.4.0 on earlier machines | cut off, with 6e4427c1 | cut off, now | power lost, now | target |
|---|---|---|---|---|---|
| publishes | 95.6% | 98.9% | 98.7% | 98.8% | 99.7% |
| pages | 90.4% | 96.6% | 97.2% | 95.3% | 97.5% |
| failed with a quorum: publishes; pages | | 5,074; 10,593 | 5,960; 4,885 | 3,113; 1,216 | |
| delivery p99; had not come at the end, by a sample | 25 s; 4 | 35 s; 28,200 | 6.7 s; 0 | 7.2 s; 0, and 224 came over 30 s after the load | 2 s |
| checkpoints that disagreed | up to 16 | 2 of 90,557 | 0 of 70,041 | not compared | 0 |
| packets a publish | 193 | 180 | 155 | 177 | 134 |

The cut lasted from 14 to 29 s. We had told the drivers 25 s, so they compared checkpoints about 6 s after the heal and not 10, which is stricter.
The power went at 2 s, with unsynced writes dropped, and the nodes were started at 17 s. They were ready 32 to 45 s later, and we count their outage up to 58 s, which flatters that column's failures with a quorum. Their own users were not recorded.

### Where the time goes

| phase | limit | half the machines | 90% | the last | up to the 90%: computing, sending, disk, others, stolen, idle | why the last tenth was last |
|---|---|---|---|---|---|---|
| a cold start | 16 s | 72 s | 77 s | 99 s | 51, 17, 1, 20, 10, 1% | Not known: their shares were the same. |
| a calm minute: the last answer | 60.1 s | 60.2 s | 60.3 s | 60.8 s | 17, 11, 3, 18, 3, 49% | A little busier. |
| its last delivery | 60.1 s | 61.7 s | 63.5 s | 66.8 s | the same | Waiting for others. |
| with the cut: the last delivery | 60.1 s | 64.8 s | 68.6 s | 72.6 s | 21, 13, 3, 21, 4, 38% | Waiting for others. |
| with the power cut | 60.1 s | 66.1 s | 71.5 s | 87.3 s | 24, 15, 4, 23, 3, 31% | Waiting for others. |

The columns and limits are counted [as before](where-the-time-goes.md). The median machine's users had a publish p99 of 154 ms, so slow machines added only 3 ms to everybody's. The rest is probably packets that were lost and sent again.

| packets a publish | all | deliveries | pages | second copies | acknowledgements | subscriptions | publishes | resends | handshakes | overlay |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, calm | 131 | 28 | 30 | 24 | 20 | 12 | 10 | 2 | 1 | 2 |
| calm | 112 | 29 | 27 | 9 | 17 | 12 | 10 | 3 | 1 | 1 |
| with the cut | 155 | 30 | 30 | 9 | 27 | 21 | 10 | 10 | 9 | 6 |
| with the power cut | 177 | 28 | 31 | 8 | 30 | 24 | 10 | 12 | 20 | 8 |

### Each miss, and its cause

| miss | cause |
|---|---|
| 112 packets and 50% CPU, where the floor is 35 packets | [Deliveries and pages are bytes, and acknowledgements find losses](proofs-go-straight-to-the-origin.md#where-the-packets-go). |
| Publishes around a cut | 5,512 of 7,147 were refused as overloaded, mostly by the origin's own gate or its limit on one user's unanswered requests. Only two machines had over 1% refused, and one has the busiest origin. Requests that wait for dead keepers probably fill both limits. With `--one-sender` a whole node is one user, which makes the second limit harsher than in life. |
| Pages | A whole page needs four keepers, so one in twelve groups fails while a tenth are away. That is 2% of a minute for the cut, and more for the power cut, whose stores took so long to be ready. |
| Refusals for 15 s after a heal | The median machine is then 86% busy with links and streams that come back. [What was tried](what-a-fault-costs-the-others.md#what-is-left). |
| A cold start of 99 s, and a restart of 45 | The machines are full throughout. [What limits it](silence-ends-a-generation.md#a-cold-start). |
| 224 late deliveries after the power cut | Not traced. |
| The stress load | 80,000 a second held, with 99.98% at 358 ms and 24 packets each. 120,000 had 99.7% at 1,360 ms, with 19 packets each and the median machine 86% busy. So CPU for each packet limits it. We did not offer 200,000. |

The target's own shape, 1,000 machines of one core, was to follow a run that passed. It has not run.

**Wrong guess.** That 0.4.0's 442 ms was the figure to beat. Without a run of it on the same machines we would have claimed a gain of nearly three times.

## The last build on imitated machines

`slow_machines.py 0-7 workloads/harborline.toml --faults --cells 32` ran twice, and missed its targets both times. All deliveries came, nobody was throttled, and neither run was calm 15 s after the heal.

| the host | failed with a quorum | delivery p99 | packets a publish: calm; with faults | checkpoints: agreed; not observed |
|---|---|---|---|---|
| its other cores were full | 3.4% | 37 s | 148; 143 | 2,663; 30 |
| quiet | 2.8% | 17 s | 107; 158 | 1,386; 26 |

So the last mends did not change what a fault costs there.
