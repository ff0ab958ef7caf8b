# Waits for a dead keeper that stay

**Problem.** In these cases running stores refuse until a dead one returns or is given up. A model tried to find a rule that serves. All of this is on paper, and no second reader has checked it.

Each has a twin: a run within the assumptions, in which the running stores hold the same bytes and hear the same words, and serving gives a hole.

| case | its twin | what was tried |
|---|---|---|
| K51: A, B and C of four reboot cleanly, and D is dead but not excused. | A, B and D went on without C. A and B were restored from their marked folders. | A counter outside the folder goes back with a whole disk. Excusing D at the stop needs 12 s that the stop does not have. |
| K52: B of three is stopped and started, and C is dead. | A and B were both stopped, ran elsewhere and wrote with C, and are back on their old machines. | A's word that it has run all along refutes that twin, but not one in which A runs twice, and its copy wrote with C and the moved B. One twin and one old disk are allowed. |
| K112: B loses its disk just after C died. | A, B and C acknowledged a last message, and A lies. | [Only a fourth copy tells them apart.](a-liar-beside-a-lost-disk.md#what-is-left) |
| K113, `fenced_store_returns`: excused A returns to B and C. | They write. B and C are restored, and serve with D and E. | Using an excuse only beside three whole keepers allows these writes, but then each power cut beside a dead store needs an operator. That is the commoner fault. |
| K144: A and B fail together, and pages are partial. | A, B and C acknowledged a last message, and C lies. | The same fourth copy. Among three stores, two cannot make three copies. |

**K53 is not among them.** There an emptied keeper waits for a dead one, and a third loses power. The two that ran on could say that they have merged from the third since the emptied one last proved anything, as for [an idle keeper](an-excuse-outlasts-a-restart.md).
The number of its errand would name that moment. That was designed, and not built.

**Health.** In the first four, the waiting store's reason names the absent stores and `ledgerpost give-up`. In the fifth a warning does.
