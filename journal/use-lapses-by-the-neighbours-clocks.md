# Use of a quota lapses no sooner than the neighbours' clocks say

**Found by** reading the code (K39), and shown by a tester, a model (`fast_start_renews_quota`).

**How it showed.** After one start with a clock 40 days ahead, a user had her whole quota again.

**Cause.** The last 30 days were counted back from the node's own clock.

**Fix.** They are counted from the earlier of that and the middle neighbour's. Until a node has heard one, it goes by the last day with any saved use. It counts again as soon as the neighbours give another day.

**Test.** `use_lapses_after_a_start_only_as_far_as_the_neighbours_say`.

**Cost.** After a long stop, use that has lapsed counts until the node has a neighbour.

A store's meters of other operators' use [followed](meters-lapse-by-the-neighbours-clocks.md).
