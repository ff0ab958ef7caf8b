# Crowds, and sources that die

Packets here are from the simulator: up to 1,400 bytes sent on one link at one moment, without acknowledgements or second copies. One run of each.

## What one store sends

**Problem.** At 40,000 nodes the busiest topic has 160 messages a second and 300 subscribing nodes. Each costs its feeder 80 packets a second. A root was meant to feed eight, but a subscriber
that took its relay's place could insist, and so could a spreader.

| option | |
|---|---|
| shed by measured rate | reasoned: quiet crowds would cost less, but a move on a busy topic often needs a read, and all would come as a flash begins |
| two children each | reasoned: five links deep, and about one batch in five loses a packet on each |
| subscribers pass it on | measured before, and lost: see `one-feed.md` |
| **a fixed tree over the cell's stores, in which a full store names the child to ask** | Three homes, 12 children and 60 grandchildren hold 372 subscribers. |

| `harborline-calm.toml`, packets a second | before | after |
|---|---|---|
| 4,000 nodes: deliveries of the busiest root | 677 | 101 |
| of the busiest store | 677 | 310 |
| sends for each delivery; delivery p99 | 1.11; 319 ms | 1.15; 339 ms |
| 40,000 nodes: deliveries of the busiest topic's homes | 1,145 to 1,587 | 369 to 408 |
| of the busiest spreader | 1,547 | 633 |
| all that the busiest store sends | 3,240 | 2,120 |
| sends for each delivery; delivery p99 | 1.15; 319 ms | 1.19; 360 ms |

**Wrong guess: that a keeper knows its topic's cell by its links.** A home just across the cell's edge does not. It ranked five stores, and sent 115 subscribers to one. Ranks now come from the directory.

**Pages are now the larger load, and are not spread.** That topic is also read 160 times a second, and each of its homes sends about 1,500 packets a second of pages. The spreaders hold those records in passing, and a reader
could fetch them there. But they lag by a batch, which is half such a page. So the reader would wait 150 ms, and still fetch a quarter from the homes, by estimate. It was not built.

## A quiet topic whose source dies

**Problem.** Its subscribers found out by a beat, up to a minute later.

| option | |
|---|---|
| beat every second | reasoned: 50 packets a second on each node, against 2 |
| a store that loses many neighbours alarms its subscribers | reasoned: helps only when many fail |
| the fellows keep the root's list of subscribers | reasoned: they cannot dial them, and spreaders have no fellows |
| **each subscriber's entry to the cell watches its feeder** | One frame for each shortcut, and nothing at rest. |

The message itself starts it. The publish turns to a spare, the spare sends to the root and finds it dead, tells its cell, and the entries tell their watchers. With 28 subscriptions, a message now comes in 1.2 to 1.8 s, where
it took 25.6. The beats stay, for an entry that dies too.

On 28 real processes, with 144 subscriptions and one store killed, the slowest delivery of a first run took 22 s. A busy machine reports no stall before a link ends, so an ended link now counts too, and
a store of two cells is watched in both. Which of those it was is not known. In nine runs since, the slowest took 1.3 to 2.6 s in eight, and 10 s in one, which was not traced.

With a tenth of 4,000 nodes killed, and later a tenth cut off, delivery p99 was 1.47 s before the tree and the watchers, and is 1.80 s. With the watchers and the faulty, shallow tree above it was 1.00 s. So the deeper tree seems to cost more than the watchers
gain: it puts more stores above each subscriber of a busy topic. Word of the dead is about 200,000 packets in that run, a quarter of what moving the streams takes.

**The subscriber can be the one that was away.** Twelve deliveries on 600 real processes had not come when the run ended, all to nodes that had been cut off for 10 s. In the simulator, a source drops its link to such a node after 2 s, and
the node learns of that only at its next beat. The source now dials it until it answers, and a node that loses one source tries all the others, even under strain.

## A root that lacks a spare

14 of 600 fuzz seeds left a topic silent. The root had no link to one spare, the publish passed over the root, and so the message lay with that spare and the two homes, which report only when polled. Unasked, they do after 16 s,
a reminder of 4 s and a wait for company of 4 s. That adds up to the 24 s that one calm delivery took in the outside check, whose record was not kept. Making the homes eager would send every message three times, and break up a busy topic's batches. They
now report twice a second while a spare is missing, and none of the 600 seeds fails.
