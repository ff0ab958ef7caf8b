# A returning sibling notified of the ignored (N57)

**Found by** a tester, a model. A sibling that came back posted texts of people who had been ignored, and of rooms that had been muted or left, through the other.

**Cause.** It waited for the users' log, the notes and the room, but not for the account's backup. A paused one did not read the users' log again either, and so called webhooks that had been removed.

**Fix.** [It reads both after the news has come](a-choice-has-a-cutoff.md#what-it-must-know-first). A node with no siblings waits up to 30 s for the backup's first read.

**Tests.** The cases `returning_sibling_notifies_of_the_ignored` and `paused_sibling_heeds_every_choice`, and `tools.check.siblings`.
