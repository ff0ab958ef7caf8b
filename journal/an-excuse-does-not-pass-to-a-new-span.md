# An excuse does not pass to a new span

**Found by** a tester, a model, in a random run. It is open, and its case is `leave_voids_an_excuse`.

**How it showed.** Of six stores, D was dead and excused. L left, just as three more lost power. Those came back, and the four that stayed waited for D in over a third of the topics.

**Cause.** D took L's place in spans that it had never kept, so it had no excuse there. Three disks were in doubt, so the catch-up needed every keeper.

**No fix was built.** The options were only reasoned:

| option | verdict |
|---|---|
| Excuse a newcomer that the other four show as fenced, if none of them has been ready in the new group. | It can lose a message. C fences D, and C and E go down. A, B and D become ready and acknowledge one. A and B go back to old disks, and learn of the fence from C. All four now meet the rule, and only D has the message. |
| The same, but only if no disk is in doubt. | Safe, but it only shortens a window of seconds, and does nothing when the power fails first. |
| Have `leave` wait for the vote against D. | Each leave beside a dead store would take an hour, and a join or a vote opens the same window. |
| Have `leave` notice the power cut sooner. | A cut just after the leave does the same. |
| Excuse it if all five of the earlier group say that they had fenced it before they entered the new one. | It seems safe: three of them are honest, and D must ask three. It needs a new field in the standing, and a rule for spans that the departure joins, where D was a keeper of one part. This is the one to try. |

An excuse also lets reads do without the store, so a mistake here makes a hole out of a refusal that `give-up` ends.
