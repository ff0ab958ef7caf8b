# How many keepers to ask, and for what

All variants are in commit f67914e, chosen there by `TRIAL_WRITE_TO`, `TRIAL_HEDGE` and `TRIAL_READS`. Each row
is one 15 s run of `main.toml --no-adversaries` on real processes, on an idle 32-core AMD EPYC. Bytes are all
traffic divided by the publishes, so pages and deliveries are most of them.

## Three copies and a hedge, or four and the first three

| loss | writes | publish p50, p99, p99.9 ms | bytes |
|---|---|---|---|
| scattered | three | 92, 142, 206 | 50,800 |
| scattered | four | 91, 145, 161 | 54,700 |
| outages of 50 ms | three | 92, 251, 327 | 52,300 |
| outages of 50 ms | four | 92, 236, 296 | 55,600 |
| outages of 50 ms | three, hedging at 30% over the mean in place of 60% | 93, 252, 340 | 52,600 |

**Choice: three.** The longest straight path is three round trips of 40 to 45 ms, and sending packets twice
already puts the p99 at that floor. A fourth copy buys 45 ms at p99.9, or 15 ms at p99 under outages. It costs
a third more disk for 30 days, and 7% more bytes.

**Wrong guess.** The fourth copy would hide outages. It hides only those of the last hop, since all copies share
the way to the cell. An earlier hedge gained nothing either: it needs a whole new path of 130 ms, while QUIC
mends the old one in about 100. Two paths from the start might help, and were only reasoned about.

## What the other keepers of a read send

| one keeper sends the page, and the others | history p50, p99 ms | bytes |
|---|---|---|
| a digest; all send pages if it differs | 105, 438 | 50,800 |
| their keys; all send pages if the page lacks one | 100, 394 | 47,400 |
| their pages | 120, 292 | 61,700 |

The tail is the second round, on busy topics whose keepers differ by the messages in flight. Keys avoid it when
the sender of the page is the one ahead. Pages always avoid it, for a fifth more bytes.

**Choice: digests, though keys measured better.** All three are far inside the 1 s target. A list of 50 keys is
over 1 KiB, so it needs a signature and a price of its own, and the trial charged it as a digest: a reader could
draw 12 KB for one unit. Keys are the next step once they are priced and the ledger's figures are taken again.

**A cache that a subscription keeps current was only reasoned about.** It would answer the busiest topics with no
round trip. But a page must hold every message acknowledged before the read began, and a delivery can trail its
acknowledgement, so the cache would still have to ask a quorum whether it is current.
