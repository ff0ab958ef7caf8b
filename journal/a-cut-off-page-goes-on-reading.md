# A page whose node is cut off goes on reading

**First found by** the tester `pages`, a model (N101).

**How it showed.** What was read in a room meanwhile stayed unread, the room stopped at 50 messages, and a channel lost its badge at a reload.

**Cause.** Marks and further pages both waited for a whole first page. A channel's count was only in memory, and counting again needs the network.

**Fix.** Once the whole page is refused, the node's own pages stand in, and the whole one is merged when it comes. A mark is retried after the reader has left the room. A channel saves its first 50 unread ids.

**Tests.** `web/test/reading.test.ts`.
