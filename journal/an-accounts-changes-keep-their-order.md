# An account's changes passed each other

**Found by** a tester, a model.

**How it showed.** A ban and its `unban`, sent together on one WebSocket, were both acknowledged and left the person banned, about 1 time in 10 on a lossy line.

**Cause.** A removal waits for a read of the messages too, and had no turn meanwhile. So a later job that needed only the log passed it.

**Fix.** A change waits for its account's earlier changes in that room to get their turns.

**Tests.** `pipelined_removal_beats_later_invitation`.

**Cost.** The later one waits for that read.
