# A revocation counted a dead store of another cell

**Found by** a model that tested [the roll call](a-roll-call-before-a-revocation.md) (`revoke_counts_a_dead_store_of_another_cell`).

**How it showed.** One invitation covered 33 of 36 stores, and one of the other three was dead. A node that had no link to that one took the revocation, and no publish was taken from then on.

**Cause.** Stores of other cells were counted unasked.

**Fix.** No store counts unasked. The node dials more, until it asks 16 of those that would be left, or all.

**Tests.** The script, and `a_revocation_counts_on_no_store_of_another_cell_that_it_has_not_heard`.

**Cost.** Up to 16 dials, and half a second more.

**Wrong guess.** That a network of several cells always has enough stores left.
