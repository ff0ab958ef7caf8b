# Wild positions are taken back only once

**Found by** a model that attacked [the fix of N3](an-export-that-used-up-positions.md) on real nodes. 0.3.0 imported an account whose join was at 2⁵³ − 4, and the node was then upgraded. After each restart `updates` repeated the room's latest messages, and another member's export was refused.

**Cause.** A start took back only the positions above 2⁵³. The room's end stayed just below, so the same messages passed it again.

**Fix.** A room whose end is in the last eighth gives back all that lie above the year 2184, which leaves 2⁵⁰ positions to spare.

**Test.** `a_room_with_a_few_positions_left_is_placed_anew_only_once`. Nodes that 0.3.0 had poisoned with 2⁶³ and 2⁶⁴ − 1 recovered without this.

**Left.** The poisoned account's own export is refused, since it still has that time.

**Cost.** None.
