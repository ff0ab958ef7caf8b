# A partial page settled for a minority after one round

**Found by** `a_partial_page_is_whole_though_keepers_fall_silent_as_their_group_changes`. As other changes moved its timing, 1, then 2, then 25 of its 480 cases had a page that lacked messages.
Which changes did that was not traced. The round trip that [notes of expiry](notes-of-expiry.md) add to a catch-up may be one.

**Cause.** A first round that two keepers had answered ended after 2 s, and made the page, though a third was sound and only late.

**Fix.** If that round has waited its whole time and has no majority, it is read once more. No case fails then.

**Cost.** A partial page beside three silent keepers can take 4 s in place of 2, until its node knows them to be out of reach.
