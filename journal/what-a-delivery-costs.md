# What a delivery costs, and what a tree can change

**Problem.** On slow machines a publish took 110 packets against a target of 75. Deliveries were 41 of them and subscriptions 14.6, where 28 and 2 were wanted, and the delivery p99 was 664 to 740 ms against 600.

Unless they say otherwise, figures are from [simulated machines](slow-machines-in-the-simulator.md): `harborline.toml` on 320 nodes in four cells, for 30 s, one run each.

## Where the packets go

A temporary trace of every frame showed three things.

- **Wrong guess: that the tree wastes a quarter,** since it makes 1.32 sends for each delivery. With no tree it is 1.26. Adversaries publish too, so each honest publish brings 46 deliveries and not 37.
- Those are 33 kB, or 24 full packets. So 28 would need nearly every packet full, on links that carry one to four messages a second.
- Of the 14.6 under subscriptions, 8 are receipts that acknowledge a lone delivery, and 3.5 were packets of other kinds whose first frame was a rider. Tips, beats, polls and reports that leave alone are 3.

## The root's wait

A crowd's root held messages for 170 ms, and each link then waited up to 160 ms for company.

| the root waits | packets a publish | delivery p50, p99 | real processes: packets; p99 |
|---|---|---|---|
| 250 ms, down to a message in 3 s | 117.4 | 295, 686 ms | |
| 170 ms | 120.7 | 224, 573 | 110; 664 to 740 |
| 170 ms, from five messages a second | 125.8 | 99, 541 | |
| 80 ms | 126.1 | 168, 477 | 116, 117; 540, 520 |
| **not at all** | 127.7 | 95, 450 | 118; 464 |
| 170 ms, and a store feeds 24 to 32 | 119.3 | 213, 537 | |
| 170 ms, and the root feeds all | 112.5 | 215, 719; a publish's p99 202 and not 147 | |

The p99 is the waits and one loss's repair, so only 80 ms or less fits the gate, and that saves under two packets. The wait is gone, and with it the rule that a spare's message must flush the batch. Commit ee21ab0a has it.
**The price** is a report to check for each message of a hot topic. On `main.toml` the simulated cores took 41.6 s of CPU without the wait, 39.7 s with 40 ms and 37.2 s with 170.

Real processes then took turns, on a host that was overloaded by other work. Both sides have the transport's newer acknowledgements, and the new one has all that follows too.

| | packets a publish | delivery p50 | its p99 | publish p99 |
|---|---|---|---|---|
| b8fe588b, which waits 80 ms | 110, 108, 108 | 166, 176, 176 ms | 464, **720**, 552 ms | 153, **226**, 181 ms |
| no wait | 111, 110, 110 | 111, 107, 106 | 486, 466, 460 | 188, **202**, 182 |

One earlier run without the wait had 716 and 227 ms. So on such a host either can miss the gates.

## Fewer, busier links

A node could take all its crowded topics from one store, a *hub*. [A model](models/shapes.py) gives the packets with messages, and their acknowledgements, for each publish. It was not built.

| nodes | floor in bytes | today's tree | with hubs | packets a second at the busiest store |
|---|---|---|---|---|
| 320 | 23 | 51 + 26 | 43 + 12, with 12 hubs | 326, and 289 |
| 2,000 | 24 | 45 + 18 | 42 + 13, with 16 | 593, and 1,140 |
| 40,000 | 19 | 31 + 10 | 32 + 10, with 64 | 6,741, and 7,840 |

Hubs would save 21 packets where three nodes in four follow the same topic, as in the small imitation. At 2,000 nodes they save 8 and double the busiest store, which sets the publish p99. At 40,000 no two of a hub's nodes share a topic.
No shape reaches 28, since a batch of two or three messages takes two packets.

## `main.toml`

Its links are busy, so their own wait is what is left. These are 6 to 8 s on machines with CPU to spare.

| | packets a publish | delivery p99 |
|---|---|---|
| before | 51.3 | 338 ms |
| no wait at the root | 51.9 | 270 |
| **and the transport's newer acknowledgements,** with cheaper pages | 43.6 | 235 |
| a link waits two round trips, and not four | 44.7 | 215 |
| one | 46.0 | 187 |
| one, and acknowledges within one | 50.3 | 171 |
| none, and the same | 52.5 | 155 |

So 200 ms costs 6% more packets. As a fixed rule it would cost slow machines too: two round trips already add 2.7 packets there. A rule that tells the two apart by their backlog was not built.

## Outages

With a tenth of the nodes killed and later a tenth cut off, history took twice its usual packets. **Wrong guess: that these were gaps after moves,** which a source could fill. Most came when the keepers returned.
A witness's first report then started after its old mark, so its root started every subscriber again, and each read history. But the other four had reported throughout. Now its mark just waits until they have covered the gap.

That took sweeps after a start from 4,960 to about 2,500, and a publish from 144 to 136 packets, of which about 5 are the transport's. The rest are real gaps, groups with two keepers down, and the restarted nodes' own streams.
A strained node also begins only one sweep a second, whose gain was not measured alone. Pulling with credit is still not built: only gaps after a root's death are left for it, and the new root would have to read its disk for each subscriber.

## Quiet subscriptions

With ten times as many, a node has some hundred links that feed it. Each got a beat a minute, all in the same few seconds: 38 for each publish in those, on 800 nodes. Meanwhile quiet topics ousted each other's shortcuts.

Such a node's shortcuts now beat after 200 to 260 s. An entry watches their stores, and a tip of a message that does not come tries the link, so a dead source still shows within a minute of a message. Only an active topic dials past 48 shortcuts.
On 560 nodes for 60 s, both together took a publish from 130.5 to 126.8 packets, and its p99 from 108 to 98 ms.

## Mechanisms

Three are gone: the root's wait; refusing a newcomer to a crowd, beside sending it on afterwards; and a frame and a table to have a store watched, beside the request for tips.
A near subscriber of a crowd now starts twice. Without their tests the streams have about 6,415 lines, against 6,709 before and 6,446 at 04958a8. About half of that came from shorter plumbing.
