# Who shows a loss

**Problem.** On slow machines a publish took 110 packets, of which 19.5 were bare acknowledgements and 8 second copies. The targets were 8 and 5, with a publish p99 of 130 ms and a delivery p99 of 600.
Those two were 181 and 704 ms: a busy link acknowledged after 1.9 s, and a lost delivery waited as long.

Unless marked as real, figures are [simulated](slow-machines-in-the-simulator.md): 320 nodes on eight machines for 25 s, one run each. Runs that differ only by chance differ by about one packet, 10 ms for publishes and 30 for deliveries.
The streams changed meanwhile, so compare only within a table. Real runs shared their host with builds, and equal ones differed by 30 and 100 ms.

## The floor

A trace of every packet showed 43.7 of deliveries for each publish, in 33.5 bursts. A lost packet shows only by another: the next on its link, or an acknowledgement.

| a burst's loss must show within | 0.25 s | 0.4 s | 0.6 s | 1 s | 2 s | 5 s |
|---|---|---|---|---|---|---|
| bursts that no other follows by then | 26.8 | 20.8 | 16.1 | 11.0 | 7.4 | 4.5 |

About 8 of those are answered by a receipt, and counted as subscriptions. Another 6 acknowledgements are for requests, tips and resends. **So 8 in all needs a wait of one or two seconds.** At 2% loss that makes over one delivery in a
hundred late: always waiting 1.9 s gave 10.0 acknowledgements and a p99 of 640 ms. Only fewer links for each subscriber can lower this floor.

**Five copies cannot go with 130 ms.** A publish takes 90 ms and eight packets, and a resend takes 70 ms more. Each packet without a copy makes 2% of publishes late, and the p99 allows 1%.
Asking four keepers for three proofs would replace six copies by two packets, but by arithmetic still makes 0.9% late, and stores a fourth copy. So copies went up.

## Acknowledgements

| change, each on top of the last | acknowledgements | delivery p99, ms |
|---|---|---|
| before: within 240 ms, or 1.9 s from a backlog of 12 ms | 20.5 | 592 |
| only once the link is quiet for 240 ms | 20.0 | 579 |
| lazy only from 30 ms | 24.2 | 544 |
| a sender asks for no wait on a quiet link | 25.4 | 553 |
| **a burst's packets show each other's loss** | 22.0 | 535 |
| quiet for 320 ms | 19.1 | 561 |

In a burst, all but the last segment ask for an acknowledgement after 44 ms, which the next puts off. If the last is lost, that acknowledgement says how long the receiver has waited, and the sender infers the loss.
So the heaviest deliveries are repaired in 90 ms, and need no prompt acknowledgement at all.

With the root's linger at 80 ms, and lazy from 20 ms:

| quiet for, ms | 240 | 320 | 400 | 520 | 1,000 | always lazy |
|---|---|---|---|---|---|---|
| acknowledgements | 21.0 | 18.7 | 17.1 | 15.3 | 13.3 | 10.0 |
| delivery p99, ms | 443 | 447 | 455 | 460 | 490 | 640 |

The longer waits pass only because few of this workload's deliveries travel alone. A network that has nothing else would miss 600 ms, so it is 320.

Lazy from 12 ms gave 16.5 and 471 ms, but real processes then had 14.3 and **624 ms**. It is 30.

## Copies

A node that waited 6 ms for its CPU sent none, and took that wait for a full line too. So a tenth of the publishes' packets had no copy, and those set the p99.
It now spends a fixed 32 packets a second, and waits for the CPU no longer count as a queue on the line.

| publish p99, ms | before | always a copy | packets more |
|---|---|---|---|
| 115 µs a packet | 148 | 141 | 1.0 |
| 175 µs | 249 | 225 | 2.6 |
| real, 115 µs | 181 | 148 | 0.9 |

With the budget, later real runs gave 174, 157, 197 and 184 ms as the host grew busier. What is left is the queue of the slowest machine, which is 70 to 80% busy.

## Overload

The stress load at 260 µs a packet, about one and a half times what the machines carry, for 8 s:

| acknowledged, in three seeds | |
|---|---|
| before these | 61, 72, 68% |
| copies to a busy peer come out of the budget too, and end at 100 ms of own backlog; a learnt wait for proofs | 64, 76, 73% |
| **swamped keepers and relays are gone round** | 71, 81, 80% |
| and a wait for proofs of four backlogs, not kept | 75, 84, 81% |

The last raised the p99.9 near saturation from 870 ms to 1,390, as a lost packet waits as much longer.

On 50 real machines that load took 4.0 acknowledgements for 6.1 packets of publishes. Proofs came after their request's acknowledgement, and so needed one too. The simulator has 0.7, as its disks have no queue.
So **the learnt wait is shown only by a test of two channels.** It settles where one proof in four misses it, and no one family can raise it.

**A lateness that came back.** After an overload, reads on the idle network were refused as too many. A quiet node's mean lateness stood still, and its next round trip made that fresh again.
It now starts anew after 3 s without one. Four overloaded runs of four broke a check before, and none after. We read the breach, a refused reading back, only in other runs.

## A drowned machine

One machine in eight was given 900 µs a packet, twice the work that it can do. The others had 3% of their publishes refused. **That is not mended.**
The two refusals that we traced were for groups with three keepers on that machine, which no route avoids. With 50 machines, one group in 13,000 would be such.

Packets are dearer at a low rate, so it can handle 850 a second, of 2,400. The bytes of its deliveries alone fill 440, and the publishes and pages that need it some 400. So merging cannot save it.

| tried | the others' refusals | packets a publish |
|---|---|---|
| before | 54 | 154 |
| hardly any resends, and links that last 8 s: an upper bound | 55 | 141 |
| and merging for up to 12 s | 54 | 137 |
| going round swamped neighbours | 57 | 153 |
| and longer pauses before a delivery is sent again, of which half is kept, with longer timeouts | 53 | 148 |
| at 650 µs | 52 | 138 |
| the same, with one packet of deliveries in ten backlogs | **12** | 137 |

The last is the way out, and is on the branch `rationed-deliveries`. It raised the delivery p99 from 12 s to 34, and its fixed ration would starve a busy link after one pause.
It needs a ration in bytes that grows back, and streams that bear the wait. At 550 µs, a third too much, the others refused nothing.

## Real processes, in turn

Eight imitated machines, from before these changes to after them and the same day's changes to streams and pages. There was time for only two pairs, and the first met a busier host.

| | publish p99, ms | delivery p99, ms | packets a publish | acknowledgements | copies |
|---|---|---|---|---|---|
| before | 238, 179 | 1,040, 632 | 100, 111 | 12.4, 20.2 | 6.7, 8.0 |
| after | 186, 154 | 448, 412 | 112, 115 | 16.1, 18.0 | 8.9, 9.0 |

A lone run of the same build had 205 and 532 ms. Deliveries take seven packets more, as roots no longer linger.
At 175 µs the slowest machine was 98% busy, and 99.88% were acknowledged at a p99 of 616 ms. **That is no better than before.** The build with the steeper merging acknowledged 87%, on a very busy host.

## Wrong guesses

- Negative acknowledgements were to be the large gain, and saved half a packet. Links that carry a delivery every half second are not busy enough.
- Merging three times as steeply, from 40 ms, was to relieve a machine at 95%. Its publishes' p99 stayed at 403 ms against 408, and deliveries went from 1.9 s to 3.7. A real run had 1.2 s at the default load.
- Going round swamped neighbours was built for the drowned machine, gained nothing there, and was dropped. It came back when a build that still had it did better under overload.
- Allowing a delayed acknowledgement the peer's backlog twice saved one resend in seven beside a drowned machine, but found a dead peer later than its test allows.

## The finer rules

| a segment that | asks for an acknowledgement after | so its loss costs |
|---|---|---|
| has another right behind it | 44 ms, which that one puts off | 50 ms |
| is the last of several | 1.9 s | 90 ms |
| is the first in 1.9 s | no wait | 50 ms |
| is any other | 320 ms | up to 370 ms |
| the same, from a [backlog](../docs/internals/transport.md#slow-and-silent-peers) of 30 ms at either end | 1.9 s | the time to the next, or 2 s |

- A relayed request may wait a round trip and 48 ms for its acknowledgement, unless it is a publish and its sender has packets to spare. A busy sender allows a publish what three in four proofs have lately needed, up to 1 s.
- A proof that is sent twice on a busy link is acknowledged within 1.9 s.
- A repeated segment that waited in the socket while its answer left is not answered again.
- Reads are sent twice only by a node that has more than one core, and whose packets wait under 1.5 ms.
