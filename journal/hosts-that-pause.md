# Hosts that pause their machines

**Problem.** On 50 real machines the publish p99 was 384 to 584 ms, where imitated ones gave under 200. The median core was as busy in both.

**How we knew.** We had counted *steal*, the time that a host takes from a virtual machine, as busy time, and never looked at it alone. It was 4 to 8% on average, and 23 to 50% on the worst machine of each run.
On that machine the load generator itself was up to 350 ms late. And origins on good machines, whose generators were 2 to 4 ms late, still had a p99 near 290 ms. So their entries and keepers were at fault, and those can be chosen.

They were not chosen well, for two reasons. A link's slowness halves every 8 s, but an origin uses an entry about once a minute. And a keeper that was known to be slow was awaited that much longer before a spare was asked.

## The model

`sim --stolen` pauses a machine at random: for 3 ms on average, and one time in twenty for 30. Those lengths are a guess. With 30% stolen from the worst machines the p99 was only 202 ms, so we raised the shares until it matched the real good machines.

```sh
ledgerpost sim workloads/harborline.toml --nodes 400 --seed 17 \
  --packet-costs 260,240,260,220,260,240,220,240,200,240,200,220,180,200,220,180,200,160,200,140 \
  --stolen 48,42,30,25,20,15,10,6,5,5,4,4,2,1,1,1
```

| seeds 17 and 18 | publish p99, ms | page p99 | delivery p99 | packets a publish |
|---|---|---|---|---|
| before | 286, 284 | 439, 431 | 1,464, 1,310 | 124.6, 124.3 |
| A: entries are chosen by the worst slowness of the last minutes | 281, 276 | 434, 432 | 1,434, 1,504 | 124.1, 125.5 |
| B: a keeper is passed over from 30 ms more, not 150 | 280, 211 | 482, 391 | 2,009, 830 | 127.3, 127.4 |
| C: a write is hedged in the usual time | 251, 241 | 432, 442 | 1,630, 1,363 | 124.6, 124.8 |
| A and B | 254, 244 | 440, 389 | 1,501, 1,224 | 127.4, 127.4 |
| and keepers by that memory too | 232, 202 | 422, 385 | 1,532, 1,067 | 127.4, 127.7 |
| and C | 218, 181 | 402, 358 | 1,374, 917 | 128.3, 129.0 |
| and origins retry sooner | 216, 210 | 397, 390 | 1,390, 1,470 | 128.6, 128.8 |
| the row before that, with one term for slowness and one threshold | 194, 193 | 438, 379 | 1,935, 943 | 127.7, 128.4 |

The last row also has that day's other changes. In B, reads passed a keeper over from 10 ms.

So in the model it takes a third off the publish p99 for 3% more packets, since a copy on a spare must be carried home. Deliveries gain nothing: a root is not chosen by its speed.
C keeps to [the rule on lateness](../docs/internals/overload.md#hedging), as each hedge still comes out of the budget.

In the milder model we also hedged *sooner* for a slow keeper, with quicker retries. That gave 177 ms against 182 for C and A, for six more packets.

## On real machines

One program with switches ran on one set of 50, in the order off, on, on, off, off, on, each for 40 s on a new network. *On* is the row "and C", with 30 ms for reads too.

| | publish p99, ms | page p99 | delivery p99 | packets a publish | median core | the latest generator's p99, ms |
|---|---|---|---|---|---|---|
| off | 239, 308, 338 | 358, 432, 476 | 612, 1,200, 1,040 | 115, 117, 115 | 59, 59, 59% | 38, 146, 129 |
| on | 318, 288, 262 | 584, 524, 454 | 1,472, 1,264, 988 | 121, 122, 121 | 63, 63, 61% | 471, 202, 102 |

**The cost shows and the gain does not, so it was taken out again.** It is on the branch `remember-slow-neighbours`. The runs with it met worse pauses, so a small gain may hide there.

Our guess is that the model is wrong in keeping each machine's share fixed. The worst real machines changed from one run to the next, and a memory of minutes then mostly sends copies to spares for nothing.
C costs no packets in the model, and has not run alone on real machines.
