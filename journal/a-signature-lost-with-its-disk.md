# A signature lost with its disk

**Found by** the [second checker](promise-verdicts.md), once. A store showed a checkpoint 0.1 s after it was cut off, and then went back to an old disk. It never got that checkpoint back.

**Cause.** The higher id signs last. Until its countersignature arrives, the only copy of the checkpoint is on its disk. The lower id had saved its own totals,
but not the higher's. Nor would that have helped: a node on an empty disk must not take a neighbour's word for what it owes.

Every exchange has a last signature, so no order of notes closes that window. Only the last option was built.

| option | |
|---|---|
| show a checkpoint only once the neighbour says that it has saved it | A fifth note and a fourth sync for each. It hides the loss: both had signed, and the work is still forgotten. |
| each checkpoint raises only its proposer's totals | The proposer can then always make it again. But a link with work both ways needs two checkpoints, and signatures are what they cost. |
| the higher id signs its tally | One more signature and one more check for each. |
| **the tally has a MAC, and the proposal is saved and made again** | No more notes, syncs or signatures. A tally grows by 20 to 30 B. The key follows from the node's own, so an empty disk can check it. |

The MAC covers the lower id's totals too, as far as the higher knew them. With only its own, a neighbour could have had an empty disk sign for all that it ever took, and for nothing that it gave.

A proposal returns one tally. If a new one were merged into it, a second lost disk would need both MACs, a third three, and so on. So the old proposal goes first, and the new tally waits 200 ms.

**Tests.** `a_lost_disk_gets_back_what_it_showed_at_any_step…` ends the link at each step, gives either side an old or empty disk, and may crash the other. Without the fix 400 units were lost.
Its first form passed without the fix, because no exchange began within its 30 steps. It now counts the links that ended between their checkpoints.
`an_offer_binds_an_empty_disk_only_whole_and_unaltered` tries the cheats.

**Still lost:** a checkpoint whose two ends both lose their disks.
