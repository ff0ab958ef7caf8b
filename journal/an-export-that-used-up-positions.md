# No account has a say in a room's positions (N3)

**Found by** the testers *review*, *chat* and *outside*, models. An export whose time of joining was edited to 2⁶³ aborted the node at its room's second message, and at every start after.

**Cause.** New messages were placed above every local member's mark and join. SQLite has one position up there, so the search for a free one doubled its spread until that was zero, and divided by it.

**Fix.** Positions no longer look at accounts: see [marks](a-mark-names-a-number.md) and [joins](a-join-is-no-mark.md). A message's own time counts up to the year 2184. Imports and a backup's entries are refused past 2⁵³. A start takes back such positions from an older file, and places those messages anew.

**Test.** `a_room_has_positions_left_after_the_last_time…`, `an_export_with_a_time_or_a_mark_past…` and the case `import_aborts_node`.

**Cost.** Three indexed statements at a start.

**Wrong guess:** that checking the import would do. A time within any limit would still have moved the positions of everybody's room, for good.
