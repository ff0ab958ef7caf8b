# The first life that a store hears of is no return

**Found by** a model that tested the operator's tools (`give_up_is_forgotten`).

**How it showed.** `give-up` on a store that had just started succeeded, and the network went on waiting.

**Cause.** The operator's word holds for the dead store's last known life, and a new store knows none. When a fellow named the real one, that passed for a return.

**Fix.** The word then moves to the first life that is heard of. A beat from the store itself, or a later life, still ends it.

**Test.** `a_new_store_remembers_that_it_gave_up_one_of_which_it_knew_nothing`.
