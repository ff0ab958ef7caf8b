# Set-ups that needed luck

**Found by** repeating the mended cases, and by reading them, after CI had failed one.

| case | how it showed | cause | fix |
|---|---|---|---|
| `large_store_is_never_excused` | "the large stores took too few places", in 1 of 5 runs | Keys are random, and a store stops growing once no place that it tries evens the ring out. With the rules of growth alone, 19 of 145 sets of keys ended at 70 spans or fewer, where the script needs more. | Its row names that as `unlucky`, so it is set up again with new keys. So does that of `growing_store_outruns_gossip`, which needs the same. |
| `growing_store_outruns_gossip` | 7 and 15 of 600 requests refused, in 2 of 13 runs on cores that other cases had filled | Its 120 callers and 18 nodes fill four cores by themselves. With fewer, keepers shed load within half a second. On four of its own, 91 such bursts met no refusal, 20 of them while the ring changed. | Its `weight` gives it a lane to itself. |
| any that chooses ports | by reading | A port looks free until its node starts, so a node's API and IRC could get the same one. | `free_port` gives none twice. |

No limit, load or check has changed.

**Cost.** About one run of CI in eight sets a long case up twice.

**Wrong guesses.** That the stores had stalled in a change of the ring.
