# What comes after a join is news, whatever its date (N25, K9)

**Found by** the tester *record*, a model. `updates` left out the edits and reactions of a node whose clock was an hour behind.

**Cause.** A post was news if its time or its position was past the join. Edits and reactions have no position. IRC told backlog from live lines by any change of the account, and the reverted fix by any catch-up of the room.

**Fix.** The timeline saves its number at each account's *arrival* in a room. Later numbers are news. IRC goes by dates only until the catch-up that was under way then has ended. History has no such order, and goes by its publishes: for a lost file's client, with the whole day that stores let a clock lag.

**Test.** `a_slow_clocks_edit_is_news_and_its_message_stays_unread`, and the case `updates_drop_edits`. K9 has no test of its own.

**Cost.** After a lost file, a client can get a day of history from before its join, where it got 15 minutes.

**Left open.** A message from a clock over 15 minutes behind is history, and no news, if it is published between a join and the end of the node's first read of the room.
