# Reports that had ended displaced an open one (N92)

**Found by** a tester, a model.

**How it showed.** After a ban had ended 1,000 later reports, the only open one was missing from `reports` and `me`.

**Cause.** The room kept the latest 1,000, and 250 of one member. Only the timeline knows which of their messages are gone.

**Fix.** The joint limit is deleted, since `reports` now has pages. One member's latest 1,000 count.

**Tests.** `ended_reports_displace_an_open_one`, `reports_that_have_ended_displace_none…`.

**Cost.** A moderator's `me` looks up each message that was reported within the retention and not dismissed, where it looked up 1,000 at most. A member's open report is still displaced by 1,000 later ones of her own that bans have ended.
