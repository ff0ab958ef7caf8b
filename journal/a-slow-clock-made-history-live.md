# A slow clock made a room's history live in IRC

**Found by** a tester, a model. On a node 30 s slow, the five messages from before a join came as live lines.

**Cause.** Their sender's clock was compared with the time of the join.

**Fix.** What a join has found and counted as read is history, by the timeline's own numbers. The times still decide where the node has no such fact, as after a join through a sibling.

**Cost.** None.

**Tests.** `irc_join_on_slow_clock_gives_old_lines`.
