# A new network tells every neighbour of its directory

**Found by** a model, testing the operator's tools (`forced_cells_stop_a_new_network`).

**How it showed.** The first three stores set `cells = 2`. In some runs none became ready, and the first said that 0 stores were known.

**Cause.** A node tells a neighbour in another cell of a new directory only if one is the other's custodian or fellow, or both are listed stores. With an empty directory nobody is.
The first store lists itself only once it has matched or pulled a neighbour's directory. If both others lay in another cell, neither ever told it of one.

**Fix.** While the directory lists fewer than three stores, every neighbour is told.

**Test.** `a_new_network_begins_however_many_cells_are_forced`, which failed for 9 of 64 networks.

**Cost.** One more small frame on each link of a node that joins with forced cells.

**Wrong guesses.** That readiness waited for an entry in each far cell. Cells without a store were already left out.
