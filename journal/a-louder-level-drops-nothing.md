# A louder level drops no notification

**Found by** the tester of public use, a model (N91, `louder_level_drops_mention`). A mention that awaited its retry was dropped when its user raised the room's level to `all`.

**Cause.** So that old messages stay quiet, raising a level raised the room's floor, below which nothing notifies. That silenced the mentions that were due too.

**Fix.** Going from `mentions` to `all` raises a second floor, which holds only for messages with no mention. It is in a new table of `rooms.db`, `plain_floors`, which is made if it is missing and which earlier releases ignore. [A cutoff](a-choice-has-a-cutoff.md) has since replaced it.

**Test.** `a_louder_level_keeps_the_mentions_that_are_due_and_adds_nothing_old`.
