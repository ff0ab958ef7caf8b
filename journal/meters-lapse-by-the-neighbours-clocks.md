# Operators' use lapses over a stop only as far as the neighbours' clocks say

**Found by** reading the code (K39).

**How it showed.** After one start with a clock 40 days ahead, a store had forgotten what others used of it.

**Cause.** The wall clock alone told how long the node had been down.

**Fix.** The meters go on from their newest date. The time since then is added once the middle neighbour's clock has reached it.

**Tests.** `fast_start_forgets_operators_use`, `use_lapses_over_a_stop_only_as_far_as_the_neighbours_clocks_say`. The ledger's other tests now restart beside neighbours that agree.

**Cost.** Use that has lapsed counts until half a second after the first link. While a clock stays wrong, time that the node is down may not count.

**A second tester, a model, broke the first fix.** After a run with a slow clock, the saved lead made use lapse at the next start (`slow_run_forgets_operators_use`). The lead is now over the later of the node's clock and its neighbours'.
