# A damaged label stopped the start, and blamed another node

**Found by** a tester of the operator's tools, by reading.

**How it showed.** With one byte of `data/node` changed, a node refused its own folder as another's, and advised an empty one.

**Cause.** Any label that was not ours was taken for another's.

**Fix.** One that is no id, or is nearly ours, counts as missing. The saved state then says whose the folder is, as after an upgrade, and the label is written again.

**Test.** `a_damaged_label_is_written_again_and_blames_no_other_node`.

**Cost.** None.
