# Accounts take turns at a room's log

**Found by** the tester guards (a model), as N63. `member_keeps_moderators_waiting` showed it: one member's 250 queued deletions got every join, deletion and ban refused.

**Cause.** Jobs wrote to the log in the order of their coming, and one that had waited 8 s was refused.

**Fix.** When a job has had its turn, its account's other jobs go to the back, in their order. Putting moderators first lost: one of them could then starve all joins.

**Cost.** None that was seen.

**Tests.** The script, and `a_members_queued_requests_keep_neither_a_join_nor_a_ban_waiting`.
