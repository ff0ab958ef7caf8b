# An export skipped messages after a rebuild (N16)

**Found by** a tester, a model.

**How it showed.** `room export --room` exited with 0, and lacked 481 of 1,200 messages. Its node had lost `rooms.db` meanwhile.

**Cause.** Positions had changed, and the export went on from its old one. Only `updates` says `rebuilt`.

**Fix.** `Endpoint::fetch_all` takes a cursor before the first page, and asks for the updates since after the last. If any says `rebuilt`, it goes through the room again for what it has not written, and fails after three passes. Checking that a page still follows the last message would not do: a punctual message keeps its position while late ones move past it.

**Tests.** `export_skips_after_rebuild`.

**Cost.** Three more calls, and the ids in memory. After a rebuild, the missed messages come last.
