# One slow machine in twenty

**Problem.** Among 40,000 real nodes the publish p99 was 442 ms, and 320 for the users of sound machines. A publish meets four machines beside its own, so one in five meets a slow one.

- A keeper that was known to be slow was awaited longer by just that much.
- A slow entry showed only after 170 ms, when the relay had had time for a spare. Its acknowledgement came with the answer, unless the origin was at ease.
- Every node on a machine with several cores sent reads twice, though 160 shared four.

Memory cannot mend this. An entry uses its link to a keeper about once a minute, and [the slow machines change](hosts-that-pause.md). So each request must find out for itself.

## The designs

All are in commit 13f24b50, chosen by `TRIAL_` variables.

- **Hedging in the usual time** (`USUAL WATCH`). The entry acknowledges a lone publish at once, and the origin asks the other entry if that takes 54 ms. A spare is asked without regard to slowness. Both spend the budget, and wait as before without it.
- **Both entries and four keepers** (`BOTH FOUR NO_COPIES`), always, in place of second copies.

Simulated: 800 nodes in 32 cells on 20 machines at 200 µs a packet, of which one is paused for 45% of the time. The load is Harborline's, with a quarter of its topics. Each cell has seeds 17 and 18, of 25 s.

| | p99 of all, ms | of the others' users | their publishes over 200 ms, of 4,870 | packets a publish | units paid | copies stored |
|---|---|---|---|---|---|---|
| before | 266, 277 | 246, 235 | 91, 94 | 92.6, 93.6 | 15.6, 15.8 | 3.03, 3.07 |
| **hedging in the usual time** | 216, 243 | 184, 191 | 29, 43 | 93.4, 94.6 | 15.7, 15.9 | 3.08, 3.10 |
| both entries and four keepers | 269, 258 | 139, 142 | 10, 13 | 110.1, 111.2 | 30.0, 30.2 | 4.13, 4.12 |

Real processes: `slow_machines.py --one-slow 50`, with 160 nodes and 40 stores as 20 machines on four cores. The slow one had 11% of the users. It was 100 publishes and 40 pages a second for 20 s, with
at most 30 subscribers, no adversaries, and 20 µs a datagram. The designs took turns. Other work disturbed the cores, which were 39% to 81% busy.

| | p99 of all, ms | of the others' users | their pages' | packets a publish |
|---|---|---|---|---|
| before | 466, 448, 374 | 290, 258, 268 | 416, 432, 402 | 40, 39, 40 |
| **hedging in the usual time** | 364, 404, 358 | 165, 224, 197 | 296, 394, 418 | 41, 41, 41 |
| both entries and four keepers | 378, 388 | 183, 149 | 360, 450 | 46, 46 |

Under the whole of Harborline's load those cores were full, and one run each gave the others 478, 452 and 254 ms, in the order of the rows. The second had the tighter timer below. So where all machines wait, the wide design may gain more than the simulator shows.

**We chose hedging.** The wide design hides a slow machine best from the others, and gives that machine a sixth more packets to carry. Its own users are a twentieth of all, so their tail is the p99 of all.
It also doubles the charge, and takes a third more disk.

## What each change gains by itself

One run each of the same load with all its topics, before the pauses had their own generator. So only the others' figure means much.

| | the others' p99, ms | packets a publish |
|---|---|---|
| before | 259 | 98.8 |
| a spare in the usual time | 208 | 98.9 |
| the other entry after 54 ms | 207 | 99.8 |
| both | 190 | 99.7 |
| before, with reads sent twice as on machines with several cores | 304 | 104.5 |
| both entries and four keepers, and second copies too | 167 | 131.5 |

The transport already asked for an early acknowledgement while its node was at ease. On idle machines the other entry therefore adds little: 29 late publishes became 24 by that alone, 5 by the spare alone, and 6 by both.

## Copies go by the machine's load

A node's own waits do not show that its machine is filling, since the kernel runs a light process at once. So it reads its cores' lines of `/proc/stat`, at most every 2 s.
Reads are copied under 25% of load. A publish's copies thin out from 70% to 90%.

`harborline-stress.toml` on eight simulated machines at 170 µs, with 16 cells, for 10 s. All publishes were acknowledged.

| | p50, p99 ms | packets a publish | busy |
|---|---|---|---|
| before | 109, 321 | 14.0 | 97% |
| copies thin out, from 65% to 85% | 98, 317 | 12.3 | 91% |
| **from 70% to 90%, with hedging in the usual time;** two seeds | 101, 345; 102, 339 | 12.9 | 93% |

So early hedges cost a full network about 25 ms. The budget keeps it to that.

## Tried and dropped

| | |
|---|---|
| a tighter timer: 1.3 times the usual time, whose deviation ignores slow answers | The others' p99 was 179 and 183, with as many late publishes. By our reckoning it would always hedge a far keeper among near ones. |
| both spares at once, when a keeper is late | 187 and 188, for 0.05 copies more. |
| reads are hedged in the usual time too | A page's p99 went from 408 and 435 ms to 402 and 405. With slow keepers also passed over from 15 ms, and both spares for writes, it was 358 and 388. That needs a memory which the full size lacks, and a cursor whose keepers change can repeat. Pages are within their gate, so they stay as they were. |
| no copies to a peer that states a backlog | It saved 1.3 packets, and the slow machine's users did worse. One run. |
| the origin hedges when the usual answer is late | Reasoned: 110 ms and a new path of 90 miss the target, and it races each relay that turns to a spare. |
| a slow node tells its neighbours | Reasoned: 12,000 packets from a machine that has none to spare. |

## The limit

One slow hop now costs 60 ms, and two cost 120, which about one publish in a hundred meets. The slow machine's own users wait for it twice, whatever the design.
With a twentieth of the users there, the p99 of all is about their p80. Only less work for that machine lowers it, and most of its packets are its own streams'.

**A machine with twice the work that it can do** still gets publishes of others refused: 3 and none of about 850 in two seeds. In a run that was traced, all four had three or more keepers on that machine, so no other way exists.
It must get below its capacity. Resends grow there from 2 a publish to 9, as many as half of what it can carry, probably because a quiet link resends some seven times before it hears of a backlog. A steeper backoff for first tries was not tried.

**Wrong guess.** That asking everybody would win on time and lose only on cost. For all users together it gains nothing.
