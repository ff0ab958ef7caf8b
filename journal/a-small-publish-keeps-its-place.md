# A small publish keeps its place

**Found by** a model, testing [the window of large publishes](large-publishes-take-turns-on-a-slow-line.md), which had caused it.

**How it showed.** One connection sent 9 kB, 9 kB and 10 bytes to a topic, with no fault. A stream got 1, 3, 2 in 4 of 4 trials.

**Cause.** Only publishes of 4 KiB or more waited for the window. A later small one went straight to the gate.

**Fix.** A small publish joins the line behind the last of its session and topic that waits there, and takes no share of the window (`client/errands/bulk/line.rs`).

**Tests.** `small_publish_passes_large`.

**Cost.** A message waits for a large one that its own connection sent to the same topic before it. One line for all would have been simpler, but everybody's chat would then wait behind files.
