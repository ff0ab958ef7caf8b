# A retry with a wrong time was refused as its group changed

**Found by** the simulator (seed 1011912).

**How it showed.** All keepers had refused a retry for its time. A store then joined, and the user heard of a stale view, and not that the message was void.

**Cause.** The keepers that refused are asked by name to show that they lack it. Once one had left the group, that read could only fail.

**Fix.** The publish begins again, within its deadline, so the new keepers both refuse it and say that they lack it.

**Test.** `a_retry_with_a_wild_time_is_answered_though_its_group_changes_just_then`. It costs nothing.
