# A long purge holds up no other room

**Found by** a model, as a known issue without a test (K120). A purge of over 9 s got `503` for its members' `me` and `updates`, and so held up all their rooms.

**Cause.** Both waited for the review of every room that they show, so as to give nothing that it was about to hide.

**Fix.** They wait 2 s, so a usual purge is still told at once. After that an answer to `updates` hides each such post as it comes upon it, and says `more` until the review is over. `me` gives the reason as the room's `held_up`. Calls that have waited are then served in their users' turns, where all ran in one.

Skipping those posts would be cheaper, but one that an `undo` spared before the review reached it would never be told.

**Cost.** Meanwhile the room's counts, and the reactions on its other messages, can include what has yet to be hidden. Its pages still wait, and get `503` after 9 s.

**Test.** `a_long_purge_holds_up_no_members_other_room_…`.
