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

Digests were kept at first, because keys were not yet priced. Keys were then built properly, with a second round that fetches only
what is lacking, and so was a cache. Both are in commit 11908db, chosen by `TRIAL_CACHE`. Simulated: 40 s of `main.toml`, adversaries included.

| | history p99 ms | bytes |
|---|---|---|
| digests (61cfc51) | 454 | 54,500 |
| keys | 327 | 39,600 |
| the same, with live messages from two homes, as in all that follow | 329 | 35,800 |
| keys, and a cache of the pages that a node has read | 314 | 32,300 |
| **the same, and a subscription adds to the cache** | 314 | 31,700 |

On real processes, in one 30 s run each on a loaded machine, the first row gave 471 ms and 62,500 bytes, and the last 324 ms and 37,700.

**Choice: keys and the cache.** A cache cannot answer alone: a page must hold every message acknowledged before the read began, and a delivery can trail
its acknowledgement. So the quorum still lists the page, and the cache only saves the records. It cannot be stale, and needs no subscription.

**Wrong guesses.** That the cache would be the large gain: most of it came from not asking three keepers for whole pages when they differ by one message. A subscription
adds little here, as this workload's readers are chosen apart from its subscribers; it stays because it is one line, and in chat they are the same people. And that fewer
bytes would save CPU: it was 300 s before and 295 s after. A profile of 96 such nodes is flat, with a third in the kernel, a fifth in QUIC and the shell, and about 5% each in the core and in
curve arithmetic. Task switches are the largest single item, so keepers' signatures were left alone.

## What the cache holds

The newest 64 messages of each topic whose latest page the node has read in the last two minutes, and those that its subscribers get.
