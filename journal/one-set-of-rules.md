# The bench and the trials judge by one set of rules

**Problem.** Besides `tools/check`, which shares no code with the nodes, `lab` and the simulator's trials each had a checker. Both decided what a sound page, an acknowledgement, a repeat and enough copies are, and each had its own list of what can go wrong.
They had drifted. `TooFewCopies` meant a short acknowledgement in one and a short count of disks in the other. The lab let an acknowledgement name a false store beside three true ones, and the trials did not.

| option | verdict |
|---|---|
| Feed the trials to the lab's `Checker` | Rejected on paper. It needs a plan with fixed subscribers and numbered payloads, which is how it keeps 4 bytes a delivery. A trial's readers move between nodes, and its messages expire. Other payloads would also change what every recorded seed does. |
| Feed the bench to the trials' record | Rejected on paper. A set of ids for each reader takes at least 16 bytes a delivery. |
| Each keeps its record, and both ask `lab::checker::rules` | **Chosen.** There is one `Violation`, and where the two differed the stricter rule stands. |

**No check was lost.** Each of the five sabotages ran for six seeds, with 04958a8 and after the change. Both gave the same 60 findings, at the same times and about the same messages. A trial's last reading of each whole topic is now also checked for order and for invented messages.

**Still apart.** Which messages a reader is owed, and whether a message was ever sent, depend on the record, so each works those out itself. The bench's `community` run has a third record, with its own test for repeats.
