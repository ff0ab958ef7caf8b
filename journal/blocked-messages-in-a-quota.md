# A blocked origin's messages used up listeners' quotas

**Found by** a tester of the clients, with no fault.

**How it showed.** A listener was sent nothing, and was then refused for having read 1 MB. A stream that resumed behind the blocked messages paid for them again at each reconnection.

**Cause.** Live messages were charged when queued and screened when taken, and a screened message took its cursor with it.

**Fix.** They are not charged, and their cursors go on alone to each client that takes such. Pages and backlogs still count whole, since a user chooses to read those and could spend the node's allowance for nothing.

**Test.** `a_blocked_origins_live_messages_cost_nothing_and_move_the_cursor`.

**Cost.** A look at each live message's origin for each listener, and a cursor for each blocked one.
