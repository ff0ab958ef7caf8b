# Use that never lapsed

**Found by** the outside check of 4ed7657.

**How it showed.** After one start with the clock ahead, a store's meters no longer lapsed while it was down. Users' days had the same fault.

**Cause.** Meters went on from the later of the wall clock and their newest date, so time stood still until the clock had caught up.

**Fix.** The meters keep their own time, and its lead over the wall clock is saved. A gateway moves future days to today, but only once its neighbours agree
on the time: else a clock that is behind for a moment would forget everything.

**Tests.** `use_lapses_on_time_after_a_start_with_a_wrong_clock`, `use_from_a_clock_that_was_ahead_lapses_once…`.

**Left.** A clock that is set forward while the node is down looks like time that has passed.
