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
