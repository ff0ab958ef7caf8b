# A restart beside dead stores took 4 s to be healthy (K145)

**Found by** a model that checked the promises.

**How it showed.** The store served at once, and health said "linking to neighbours" for 4 s.

**Cause.** A new process waits that long for a link to every keeper, and cannot know that one is dead.

**Fix.** It does not wait for those that a fellow calls silent. A liar can only make it call itself healthy a little early.

**Test.** `a_store_that_is_restarted_beside_two_dead_ones_is_ready_within_a_second`.

**Cost.** None. A relay has no fellows, and still waits.
