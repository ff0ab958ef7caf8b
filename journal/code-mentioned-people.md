# Code mentioned people (N98)

**Found by** a tester, a model.

**How it showed.** `@room` between backticks notified all members, and a pasted command was refused under `max_mentions`.

**Cause.** Mentions were sought in the whole text.

**Fix.** They are not sought between backticks on one line, or between two fences. A mark that nothing closes opens nothing, since a missed mention is worse than a needless one.

**Tests.** `code_mentions_people`, `code_mentions_nobody_and_a_stray_mark_hides_no_mention`.

**Cost.** Nodes of 0.5.0 still count those, and so fold such a paste under `max_mentions`.
