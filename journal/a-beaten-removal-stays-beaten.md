# A beaten removal stays beaten

**Found by** the tester `chat`, a model (N19, `beaten_removal_returns`). A promotion beat a ban that crossed it. At a later demotion the ban counted, and all messages since vanished.

**Cause.** Only a grant that was still held could beat a removal.

**Fix.** Whatever ends a grant names the removals that it had beaten, and lifts those that are bans. A removal stays beaten if all that ended the grant name it.
One would not do: a former moderator could resign again, and name a later ban. Messages name beaten removals too, so they stay if the promotion is undone.

**A wrong guess.** I first meant to leave such a removal out of the roster. Release 3d626c98 would go on counting it, so the two would work out different epochs,
each would list the other's key as old, and the room would split. So it counts for grants and the epoch exactly as before, and only takes no message and expels nobody.

**Cost.** One more record in such a demotion, and 16 B in each of that person's messages. A node of 3d626c98 still hides what the ban did not name and that does not name the ban.
A demotion that such a node makes still brings the ban back everywhere.

**Tests.** `overruled::a_ban_that_a_promotion_beat_stays_void_when_the_role_ends`, and `one_who_has_stepped_down_cannot_beat_a_later_ban_by_stepping_down_again` for the new rule's abuse.
