# A start that fails spends no note (N112)

**Found by** a model that followed leads.

**How it showed.** Beside a dead store, two of five failed to start on a busy port. Their next starts counted as power cuts, and four running stores refused everything.

**Cause.** The resume note was taken as the log opened, before the ports were bound. Starts that stop at a read error made that more common.

**Fix.** It is taken last, once the start can no longer fail.

**Test.** `a_start_that_fails_uses_no_marker_up`.

**Cost.** None. A process that is killed between then and its first save still spends it.
