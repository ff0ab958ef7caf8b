# A sibling's death lost the first notifications (N59)

**Found by** a tester, a model. A greeting just after a join or a new webhook never notified, if the sibling that took those died within 10 s.

**Cause.** The other heard of them after the greeting, and took all that the room then had for history. It had also passed messages for good under a level that had been raised since.

**Fix.** [It goes back to before the choice](a-choice-has-a-cutoff.md), and the choice says what was history.

**Tests.** The cases `siblings_death_loses_first_notifications`, also with `--restart`, and `paused_sibling_heeds_every_choice`.
