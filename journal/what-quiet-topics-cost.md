# What do quiet subscriptions and full pages cost?

**Problem.** On real machines `harborline-aged.toml` took 195 packets a publish, not 115. History took 50 and subscriptions 35.

Simulated machines, one run each:

| | nodes | packets a publish | history | subscriptions | deliveries |
|---|---|---|---|---|---|
| `harborline.toml` | 400 | 135 | 18.6 | 10.3 | 58.6 |
| aged | 400 | 158 | 44.7 | 10.0 | 56.0 |
| its quiet topics, with empty pages | 2,000 | 127 | 23.1 | 10.6 | 46.6 |
| `harborline.toml` on real machines | 2,000 | 116 | 21.4 | 11.2 | 40.7 |

**Full pages cost 26 packets, and those are their bytes.** Fifty records fill 23 packets on each of two hops, unless they are cached. They are sealed, so they do not compress.

**Quiet topics cost about 10, and not as subscriptions.** They take a node's 48 shortcuts, so more deliveries go through a relay, and active topics dial meanwhile.

**The real 35 did not show.** Making 580,000 subscriptions takes those machines a minute or more, so their traffic probably began too soon. That was not checked.

**One cost lies beyond any of these runs.** Each subscription is checked every 20 minutes. With 290 on a node that is as many reads as its users make, or about 14 packets a publish, by arithmetic.

## In calm

**Wrong guess: that one report for a pair of keepers would save nine packets.** Polls and reports are 7 frames a publish, but wait 4 s for company. At 2,000 nodes that leaves at most 1.2 packets of their own.
One signature for all would spare 7 of some 50 signatures made or checked, since each subscriber checks its own. It was not built.

Most of the 11 are receipts that acknowledge a lone delivery, and would otherwise be bare acknowledgements. Tips that leave alone are about 2, which is the price of exposing a quiet root within a minute.
An entry that sends tips now gets no beat, which by arithmetic saves one or two packets, and was not measured.

A relayed page needs ten packets and its records, and a delivery one packet and some 0.4 acknowledgements. So 75 is out of reach without fewer keepers in a read, or a longer wait for deliveries.

## The finer rules

| a topic | when |
|---|---|
| begins with a watcher and a read | it has had no message for ten minutes |
| gets a feed | a second message comes within ten minutes, or eight bells bring none, or its backlog is long. If that feed fails to start, it is dropped. |
| has a feed in place of a watcher | it cannot be watched: a keeper is too old to ring, the group has under five stores, the node is a stranger, or the watcher is refused |
| loses its feed | after ten minutes with no message |
| is read with no bell | in turn with the others, one a minute, and each within six hours. Also after ten minutes out of reach, and when its watcher is renewed each week. |

A node saves which watchers it has placed. After a restart it reads each topic once, from its user's cursor, since its disk may be older than its last answer to a bell.

Bells come through the stores of the node's own cell. It tries a link to them that has been silent for 10 s, but only one every 1.5 s, or every 6 s among many stores. For each that fails it tries eight more.
A quiet stream is interrupted while three of its keepers are out of reach, or a third of those stores are, or the node is refused for debt.
If its keepers are in another cell, and the node reaches most of the network, it hears of that from a keeper [after 30 s](../docs/internals/bells.md#bells-and-answers). If all five are cut off, the nodes of their cell [tell their neighbours](../crates/mesh/src/streams/quiet/orphans.rs), and it reads.

A cursor [expires](../docs/internals/protocol.md#cursors) with time. So a check that follows 20 quiet minutes, or a sixteenth of the retention if that is less, gives the user a new cursor with no message.
