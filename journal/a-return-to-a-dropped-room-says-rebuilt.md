# A return to a dropped room says `rebuilt` (N85)

**Found by** a tester, a model. Ada left a room, her node dropped it, and a neighbour's join had it read again. After her own join her messages had moved, and `updates` never said `rebuilt`.

**Cause.** That was said only beside a message of the history. Her cursor had passed those. With no neighbour it was missing too, if all messages were over 15 minutes old.

**Fix.** Dropping a room notes who had been in it. Such an account's next arrival there saves a number, and an answer that passes that number says `rebuilt`.

**Not chosen.** Saying it to all who join a room that was once dropped needs no table. But a join that has looked at the room moves its arrival back behind cursors that are out already, so the arrival's number cannot say when.

**Tests.** `one_who_returns_to_a_room_that_was_dropped_is_told_so_once`, and the case `rejoin_after_a_neighbour_lacks_rebuilt`.
