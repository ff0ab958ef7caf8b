# A late stream made a message from an absence live in IRC

**Found by** a test, once, on a busy machine: `irc::one_who_rejoins_is_told…`. Bob came back to a public room, and a message from while he was removed came as a live line.

**Cause.** A join's backlog ended as soon as the node was not catching up. His node's stream was merely late, so that was at once. The message then came with [the join's own read](a-join-waits-for-the-backlog.md), which the read mark already heeded.

**Fix.** The backlog lasts until that read is answered.

**Cost.** A message that comes during that round trip, from a sender whose clock is slow, gives advice to read the history in place of its line.

**Test.** `cursors::what_a_late_stream_owed_before_a_rejoin_is_no_live_line` stalls the stream in the simulator, and failed in the same way.

**A wrong guess.** We first suspected the look before a join, but a node whose only member was removed makes none.
