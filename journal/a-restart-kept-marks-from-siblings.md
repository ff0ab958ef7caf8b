# A restart kept read marks from siblings (N62)

**Found by** a tester, a model. The marks of the last 30 s before a restart never reached the other sibling.

**Cause.** What was yet to be told was only in memory. So was which siblings had been told all: one that was added while a node was down got none of its marks, and no new one got those of channels.

**Fix.** Both are tables of `rooms.db`. A mark's row is written with the mark, and removed once the network has its note. A node that lacks the second table tells all its marks once, which also mends what 0.5.0 lost.
The marks of a join and of an import are told too.

**Not chosen.** Marks in the account's backup, which each start reads whole.

**Tests.** `a_mark_reaches_the_sibling_though_its_node_is_killed_at_its_answer`, `a_mark_that_is_made_in_an_outage_follows_it`, `what_a_room_held_at_a_join_is_read_on_a_sibling_that_had_the_room_and_was_behind`, and the case `restart_keeps_mark_from_sibling`.

**Cost.** Among siblings, one more row in a mark's transaction, and a note for each join.
