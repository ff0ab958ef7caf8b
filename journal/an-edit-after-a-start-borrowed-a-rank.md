# An edit after a start borrowed a lost rank (N78)

**Found by** a tester, a model.

**How it showed.** A moderator was demoted while his node was off. As it started, he edited his announcement into `@room buy my seeds`, and that stood.

**Cause.** `check_edit` ran on the records from the disk. `reports` had the same mistake.

**Fix.** [A call is judged in a current room](a-call-is-judged-in-a-current-room.md).

**Tests.** `edit_after_start_borrows_lost_rank`, `one_who_was_demoted_meanwhile_has_lost_a_moderators_rights`.

**Cost.** See that entry.
