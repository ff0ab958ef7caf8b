# An import does not go by its own machine's clock

**Found by** a model that tested the operator's tools.

**How it showed.** With a clock 40 days ahead, `import` skipped all 200 messages as expired, and said that the network holds all.

**Cause.** The command took its horizon from its own wall clock.

**Fix.** It subtracts how far the node finds that clock ahead of its neighbours'. If the node cannot tell, nothing is skipped, and keepers judge by [the dates](an-import-keeps-dates.md).

**Test.** `an_import_takes_no_message_for_expired_by_its_own_machines_clock`.

**Cost.** None.
