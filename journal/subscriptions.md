# Live delivery without a leader, and paying for it

This is the first design. `one-feed.md` replaced the merged feeds and the handling of replays; receipts remain.

**Problem.** A write reaches any three of five keepers, so no single keeper sees every message. A relay cannot
open a record, so it cannot tell a real delivery from a forged one, and yet a liar must gain nothing. The
headline workload has about 250,000 subscriptions, so anything periodic for each one is too dear. These options
were weighed on paper.

**Seeing everything.**

| option | cost |
|---|---|
| follow one keeper, and check with a quorum read every few seconds | about 10,000 more reads a second in the headline workload, five times its own reads |
| follow three keepers from the subscriber | each message crosses every hop three times |
| **merge three feeds at the node next to the keepers** | three copies on the last hop only |

Each delivery carries the marks that its stream has reached, so a subscriber always holds a valid cursor without
ever reading. What happens when a source fails is in `mending-trees.md`.

**Which three.** Any three of five meet every write, and the spares hold almost nothing. Simulated, with the commit named in `copies-and-reads.md` and `TRIAL_HOMES`:

| homes in the quorum | items for each delivery: `main.toml`, `harborline-calm.toml` at 4,000 nodes | delivery p99 in the first |
|---|---|---|
| three | 2.66, 3.17 | 167 ms |
| **two** | 2.15, 2.69 | 169 ms |
| one | 1.67, 2.28 | 188 ms |

One is cheapest, but a single keeper could then withhold a topic from all its subscribers unseen. Its loss would also bring in another home, which must be
read from 13 s back. With two, a lost home is replaced by a spare that has nothing to send.

**Paying.**

| option | trouble |
|---|---|
| owe on arrival | a liar invents records and is paid by an honest relay, which its subscriber then does not pay |
| a MAC under a key that relays learn | the liar is a relay too |
| the keeper signs each delivery | 15 µs to sign and 32 µs a hop to check, for each message |
| **owe on a receipt from below** | about three bytes a delivery, sent every 2 s |

A subscriber that withholds receipts gains nothing: unconfirmed deliveries count against its limit as failed attempts.

**Replays.** A node remembers 25 s of each topic. Anything older is a replay or comes from a slow clock. It is
not paid for and not shown; the subscriber reads from its cursor, and the keepers settle which it was.

**Wrong clocks.** A resumed subscriber also read from its cursor for any live message with a key below that cursor's. After one message from a fast clock that is all of them, and the outside
check saw the median delivery go from 51 to 200 ms for minutes. It now takes what arrived over 2 s after its cursor's marks, as a fresh stream would. What arrived sooner, or what a relay sends
from before the stream began, must have a stamp of the present: by the subscriber's own clock, or by that of a message which has proved new. Simulated, 120 such messages took 234 scans before, and none after.

The outside check with wrong clocks and no faults, on a loaded machine, with about 130,000 deliveries a run:

| a resumed stream takes a message below its cursor | delivery p99 of each run | repeats of an earlier stream | the same in 2,000 fault trials |
|---|---|---|---|
| never | 490, 818 ms | 11, 27 | 117,000 |
| if its stamp is of the present | 255, 452, 509; with clock jumps, 726 | 242 in that last | |
| if it arrived after the marks | 115, 131, 144 | 258 to 494 | 147,000 |
| **both, or 2 s after the marks** | 162, 208, 212, 448 | 161 to 299 | 139,000 |

So speed is paid for in repeats, which a resumed stream may give and clients drop. Their cause is not known: the guess was publishes that are made again, but in one run 289 of 299 had been published once.

**A liar in the tree.** Junk was at first just left out, as it is from pages. In 14 simulated seconds of `cheats.toml` that lost 38
of 448,520 deliveries: a liar had put junk in their place. Junk or a repeat from a relay now makes the subscriber
read from its cursor and change relays, and a run of 60 s lost none of 1.4 million. Anyone can store junk under a topic's id, so
a channel changes relays at most every 2 s, and between times only reads.

**What is left.** A relay that serves requests well and silently drops deliveries is not caught, since quiet and
withheld look alike. History stays whole.

## Where a stream begins, tips and crowds, in detail

A new stream gives nothing from before it began. But repair may copy an old message to another keeper, or let it arrive anew, and that is reported. So if such a message has not come from its publisher,
the subscriber asks all keepers when they got it. It is left out if one had it all along, and none has had a retry.

They send *tips*: the starts of the ids that they have stored lately. One tip covers all of a link's topics.

An idle node sends a tip at once. A busy one lets it wait for another frame, for at most 24 s. A tip is not signed, and only makes a subscriber sweep if the message still fails to come.

Tips stop while a subscriber's entry is dead unnoticed. That link is tested after 40 s of silence, so a root can then hold a message back for up to a minute.

A store takes every newcomer, and a second later sends those that are too many on to its children. So 372 subscribers are within three links of a home.
