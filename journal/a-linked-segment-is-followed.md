# A segment that is a symbolic link is followed (N111)

**Found by** a model that followed leads.

**How it showed.** With all three stores' closed segments moved to another disk and linked, whole pages lacked 394 of 400 messages.

**Cause.** The list of files took the length of the link, so each segment counted as cut short.

**Fix.** It takes the target's. A link that leads nowhere is an error and no loss, since its disk may not be mounted yet.

**Test.** `a_segment_may_be_a_link_and_one_that_leads_nowhere_is_waited_for`.

**Cost.** None. Expiry removes the link, and leaves its target to whoever put it there.
