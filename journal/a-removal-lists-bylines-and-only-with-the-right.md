# A removal lists bylines, and only for one who has the right

**Found by** the tester guards (a model), as N64. `refused_call_loads_all_messages` showed it: a plain member's refused `remove` first loaded 180 MB.

**Cause.** The job listed its target's messages whole, and was planned, and so refused, only afterwards.

**Fix.** Nothing is read or listed for a caller below moderator. A list gives one *byline* at a time: a post's id, its author and the removals that it follows.
Of a long post only the first 2 KiB are read. Reviews of what is shown had the same cost, and any owner could repeat them by setting `open`, so they use the same list.

**Cost.** A list no longer checks a long post's hash. That is still checked whenever the post is shown, hidden or read.

**Tests.** The script, `a_plain_members_removal_or_promotion_is_refused_…` and `a_list_reads_only_the_start_of_a_long_message`.
