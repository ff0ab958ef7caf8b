# An index that is longer than its segment shows a loss (N45)

**Found by** a model that tested the core.

**How it showed.** Backups of two stores' logs were copied over the current ones, which cut one segment short and left the newer files. Both were ready at once, and whole pages had a hole.

**Cause.** Two checks missed it. The older manifest fitted the older segment, and the index that did not fit was built again in silence. And the resume note counted messages only after copies, trusting the last arrival for the rest, which the newer segment still had.

**Fix.** An index promises its segment's length, as the manifest does. The note counts messages after every append.

**Test.** `an_older_log_that_is_copied_over_the_current_one_is_damage`, and `a_log_that_lacks_a_publish_before_its_last_is_not_resumed`.

**Cost.** A sum over the segments for each sync.
