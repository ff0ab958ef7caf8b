# A resume dropped the edit of an older message (N54)

**Found by** a tester, a model. After a move to a sibling that had been down for 18 minutes, `follow` never told of an edit.

**Cause.** The edit was left out because its message would follow "as it is now", and the message was left out for its date.

**Fix.** A message that is left out for its date is given under `edited` if its edit is later. That also covers an edit which is read together with its message, and so has no number.
[Dates now count only after an absence](a-resume-goes-by-saved-times.md), so a slow clock's message is no longer lost either.

**Tests.** `a_sibling_that_was_away_repeats_no_old_message_and_tells_of_its_edit`, `a_resume_gives_a_slow_clocks_message`, and the case `resume_drops_edit_of_older_message`.
