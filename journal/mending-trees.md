# Mend a subscription tree at the break

Trees are still mended at the break. `one-feed.md` replaced the replay from the keepers' logs.

**Problem.** When a source failed, its whole branch ended, and each subscriber joined again and read from its cursor. A
subscription rests on three keepers and up to two relays, so losing a tenth of the machines breaks about 40% of them. On 4,000 real nodes
those reads saturated every machine, which broke more links, and the network stayed so until the subscribers left. In simulated
`failures.toml`, delivery p99 was 11.9 s.

`subscriptions.md` had turned mending down, because relays cannot open what they would fetch. They need not: a gap can be filled
with ordinary deliveries, paid by receipts like any others.

| option | |
|---|---|
| only a budget for the reads | reasoned: the storm is as large, and lasts longer |
| the node next to the break reads the gap | reasoned: one read for each break, even of an idle topic, and most topics are idle |
| relays keep a few seconds of records to replay | reasoned: memory at every relay, for busy topics alone |
| **subscribe with marks, and keepers replay from their logs** | an idle topic costs one small frame each way |

Simulated: 1,000 nodes of `harborline.toml`'s shape in 16 cells, with 60 publishes a second and no reads. A hundred nodes die at once.

| frames in 30 s | branches end | mended (5599e6c) |
|---|---|---|
| reads and their answers, audits included | 169,754 | 10,020 |
| subscribing, starting, ending | 171,325 | 81,336 |
| the simulator's time in the nodes | 7.7 s | 3.9 s |

`failures.toml` went to a delivery p99 of 247 ms simulated, and from 1.95 s to 169 ms on real processes.

**Noticing.** A dead source was left only when its link was given up, after 2 s. Streams now move 250 ms after [requests do](hedging.md#the-hop-next-to-the-dead-node-knows-first).
In `stalls-far.toml` on real processes, 119 of 62,745 deliveries between live nodes took over a second before, and 5 after; p99.9 went from 1,880 to 340 ms. A link shows nothing until its subscriber sends
on it, which on an idle one is the keep-alive, up to 6.5 s later. Pinging each source every second would take most of an idle node's CPU budget.

**A keeper that ends its feed for good** stalled a node that was linked to just three: they made a quorum, so it never looked further. It now asks a relay before a keeper that has just failed it.
Each pause also used to forget which had failed, so one bad moment for the relays brought the stall back. Now half of the pauses do.

**The request lists what the node has.** A keeper with no mark must be read from 13 s back, which on a busy topic is mostly what the node
has had. Sending that again would go unpaid, and count against an honest subscriber. A Bloom filter would be smaller, but a false hit is a
lost message, so the request carries 8 bytes of each id.

**Circles.** While a node mends, those below it still look live, so it could join one of them. Each `Started` carries a depth, which in a circle
rises until it passes the limit.

**What replay cannot promise.** A keeper that catches up skips what three others hold, and a repaired copy is not fed. So after an outage long
enough for repair, a keeper that caught up during it reports a gap. A message that only a lost keeper had fed may have been missed by a subscriber who joined
later and read the other keepers; so after a change of source a repeat is passed on once more, for free.

**Wrong guess: that freezing the marks was enough.** Cursors' keys went on with the messages that came during an outage. After a 40 s partition one such
message put the key 40 s ahead of the marks, so the whole gap was *late*. Late messages were read 28 a round, and three subscribers never caught up. Now the key
stands still too.

**A second find.** A spare in a quorum stores nothing of the topic, so its mark stayed where it began. The next change of keeper then read the topic from there,
minutes back. Such a keeper is now polled. An idle one answers with a mark that a fellow has reached, as a mark must be on some disk.

**Starved of CPU.** 32 real processes and their driver on one core, with 2,000 publishes a second, 30,000 topics, and three nodes down for 15 s. Delivery p99 was 72 s
before this work and 7.6 s after it (2a7ffe7), with none missing or repeated. Admission at the origin and a cheaper transport came in between, so the gain is not mending's alone.
