# Proofs go straight to the origin

**Problem.** [Among 40,000 nodes](the-full-size-again.md) a publish had a p99 of 502 ms, and of 296 for the median machine's users. It took 125 packets.
Hosts pause their machines, and a relayed publish waited for a CPU five times: at the origin, the entry, the keepers, the entry and the origin. The entry's second wait was hedged only after 250 ms or more.

## What was built

| change | why |
|---|---|
| **A keeper sends its proof to the origin too,** in a packet of no link, in place of its second copy. | A proof shows by itself that it is true, so it needs no link. That leaves three trips of four, and four waits of five. If it is lost, the relay brings it as before. |
| **A spare is asked when the keeper's link is late by its own round trip,** after 78 ms at 40. | The core's timer is the mean and four deviations of all proofs. With a sixth of the machines pausing, we reckon that at 140 ms, and two slow keepers in a row at the 354 ms that was seen. |
| **Spare entries are tried once in as many seconds as there are cells,** and not every 5 s. | Trials were half of the 1.7 probes a publish, at four packets each. |

The first relay names the address, and only the origin's own. A member who relays, or has two nodes, can still have keepers send 60 B to any public address, for a larger request that is paid for.
A review found that an origin could name any address too, and that false proofs spent the transport's budget for true ones. The entry now refuses the first, and the transport checks the lock before it counts a proof.
The ledger is as it was: only the proof that comes through the relay is owed for. An origin that hangs up at once could always get its message stored unpaid. It now learns that too, and keepers charge its allowance as ever.

## On real machines

4,000 nodes in 32 cells on 25 machines of four cores, with `harborline.toml` for 40 s, each run on a new network. The table is in the order of the runs.

| build | publish p50, p99 | the median machine's p99 | packets a publish | the worst machine's stolen share; its p99 |
|---|---|---|---|---|
| before | 103, 524 ms | 354 | 120 | 34%; 984 |
| the first change | **its busiest origin refused 14%** | | | 54% |
| that, with all copies, tighter timers and fewer trials | **it refused 0.5%** | | | 33%; 996 |
| before, with changes to streams | 105, 460 | 304 | | 38%; 816 |
| all three | **78, 338** | **177** | 120 | 23%; 924 |
| before | 99, 211 | 191 | 121 | 21%; 472 |
| all three | **77, 176** | **157** | 119 | 26%; 292 |

Of the second and third runs only the busiest origin's machine was kept. It was 90% to 99% busy, stolen time included, whenever its gate refused.
**The median gains 22 ms for sure. The p99 of all follows which hosts pause,** and two runs cannot size its gain. [The full size](the-last-runs.md) ran later.

## Each change by itself

Eight imitated machines with `--cells 32`, for 30 s. The four variants of the commit "Trace packets by frame" ran side by side, and changed cores for each of three rounds.

| | p50 | calm p99 | the others' p99 with `--one-slow 50` | that of all | packets in calm |
|---|---|---|---|---|---|
| before | 96-98 | 244, 255, 172 | 226, 193, 201 | 432, 416, 408 | 119, 119, 119 |
| **straight proofs, in place of copies** | 73-75 | 177, 189, **422** | 188, 190, 171 | 378, 396, 414 | 120, 119, 122 |
| beside the keepers' copies | 74-75 | 217, 243, 184 | 170, 153, 178 | 430, 382, 368 | 118, 121, 120 |
| in their place, with tighter timers and fewer trials | 73-74 | 194, 192, 201 | 173, 156, 146 | 378, 364, 398 | 115, 118, 118 |

The calm p99 follows the slowest machine's load: 172 to 194 ms up to 82%, and 422 at 91%. Keeping the copies costs 2.3 packets, for no clear gain.

Simulated, with 800 nodes on 20 machines that lose 4% to 56% to their hosts. Each cell has seeds 17 and 18.

| | publishes over 200 ms, of 5,100 | packets a publish |
|---|---|---|
| before | 468, 615 | 90.7, 91.6 |
| tighter timers | 417, 552 | 91.9, 93.7 |
| straight proofs | 283, 433 | 90.7, 91.7 |
| and tighter timers | 253, 375 | 93.3, 92.9 |
| or a twelfth as many trials | 259, 409 | 87.7, 88.6 |

*Tighter timers* were two deviations, which ignored slow answers. They were not kept, since they would always hedge a far keeper among near ones. The link's own round trip took their place, and was not timed by itself.

With `--faults --cells 32`, 3.5% and 1.6% of the others' requests failed with a quorum, where earlier runs had 0.7% to 4.2%. Promise 3 held, and nobody was throttled.

**A flaw that the reshuffle showed.** In one seed of 24, a relay that had just lost its stores failed four probes while their links were dying, and lost a neighbour's trust. It now takes its detour once those links have stalled.

## Where the packets go

That commit counts them by frame. These are of the first real run above, for each publish.

| | deliveries | receipts | pages | publishes | probes | beats | tips, polls, reports | the rest |
|---|---|---|---|---|---|---|---|---|
| with frames | 37.4 | 6.0 | 21.8 | 10.2 | 4.2 | 2.0 | 3.5 | 3.4 |
| bare acknowledgements | 7.3 | 0.6 | 2.5 | 2.1 | 0.1 | 1.9 | 1.5 | 1.2 |

Copies add 9.7, and resends 3.2. **So the aim of under 100 is missed.** These were only reasoned:

| option | saves | why not |
|---|---|---|
| Deliveries are always acknowledged late. | 5 | [Their p99 passes 600 ms](who-shows-a-loss.md). |
| The same, only for a machine that is filling. | 5 to 10, there | A stated backlog would do it, but also lengthens every timeout. A paused machine states one already. |
| The entry's early acknowledgement goes, now that proofs come sooner. | 2 | A slow entry would show 25 ms later. |
| Tips are not acknowledged. | 1 | A lost one would wait for the beat, and break the minute that a root may hold a message back. |
| A page's records go straight to the reader too. | 7 | The relay is paid by what it carries, and a bare packet has no window. |
| A read asks three keepers. | 2 | [One liar could hide a message](reading-four-keepers.md). |

Deliveries and full pages are bytes: a packet holds one or two records. Only fewer subscribers or smaller records would lower those.

## What still misses

| target | now | what limits it |
|---|---|---|
| p99 of 200 ms, with one machine in twenty slow | the others' is met; 364 to 414 for all | That machine's own users wait for it twice, whatever the design. |
| a busy origin is not shed | refused on a full, paused machine | Its gate has learnt no usual load if the queue comes with the load's first seconds. In the worst run it refused nothing after 18 s. Leaving the node's own waits out of the gate's signal was not tried: they are also how it sees a full network. |
| under 0.1% fail with a quorum; 1.2 times the packets; calm in 5 s | 1.6% to 3.5%; 1.3 to 1.6; over 15 s | [A returning machine's stores starve](what-a-fault-costs-the-others.md#what-is-left). Renewing entries only on use was not built: after a restart promises 2 and 3 need every partner with a checkpoint, which in time is all. |
| promise 3 at the full size | 2 of 90,557 | Both lagging ends were on the one machine whose links had collapsed, with 51% stolen. |
| all of `harborline-stress.toml` | not known | Six runs of 3b5018a5 and this build were to show whether [its fall from 67% to 58%](what-a-fault-costs-the-others.md#with-all-of-it) was chance. None gave figures, probably for a time limit of 130 s. |
| a cold start in 60 s | 109 s | [Not tried again](silence-ends-a-generation.md#a-cold-start). |

**Wrong guess.** That bare acknowledgements were waste. Over half of them are the only way to see a lone delivery's loss, or a dead source.
