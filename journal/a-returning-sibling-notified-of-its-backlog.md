# A returning sibling notified of its backlog (N58)

**Found by** a tester, a model. It posted all messages of its absence that were older than a new subscription, or than a louder level.

**Cause.** Only the node that took the choice knew which messages it had had by then.

**Fix.** [The choice carries that](a-choice-has-a-cutoff.md). So do a channel's level and an `unignore`, which had the same bug.

**Tests.** The cases `returning_sibling_notifies_of_backlog` and `paused_sibling_heeds_every_choice`, and `tools.check.siblings`.
