# IRC gave no history of a room while two keepers were down

**Found by** a tester, a model. `CHATHISTORY` failed with the advice to ask for a partial page, which IRC cannot do.

**Cause.** It first has the node read the room to its end, and ended at that refusal.

**Fix.** After `unavailable` it warns as a topic's channel does, and gives what the node has.

**Cost.** None.

**Tests.** `irc_room_history_is_never_partial`.
