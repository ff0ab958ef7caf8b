# A restarted sibling skipped edits at a resume (N53)

**Found by** a tester, a model. `updates` with `resume` left out the edits, reactions and deletions that the sibling had taken before its last restart.

**Cause.** Its samples of time and number were in memory, and its fallback looked only at messages.

**Fix.** [They are saved](a-resume-goes-by-saved-times.md), and the fallback is gone.

**Tests.** `a_resume_tells_of_changes_from_before_a_restart_and_repeats_no_old_message`, and the cases `resume_on_restarted_sibling_skips_edits` and `siblings_upgrade_amid_choices`.

**Cost.** A small row every 10 s on a node that is in use.
