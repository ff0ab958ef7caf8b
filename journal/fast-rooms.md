# Rooms take several times as many messages

**The problem.** Nobody had tuned rooms. A node's one thread for them was full at 500 messages a second in rooms of ten, and at 70 in rooms of 100. The targets are 5,000 and 1,000, at a delivery p99 of 120 ms.

**The load** is `workloads/rooms.toml`: 3,300 users in 20 rooms each, on two nodes, with Zipf rooms and speakers. Each message brings 0.1 reactions and 0.2 read marks, and 15% mention somebody.
All costs here are for one message with that share. Zipf's tail matters: among 6,600 rooms, a hundred messages are in about seventy rooms, so batches save little of what is kept by room.

## What was done

| change | why |
|---|---|
| A call for updates waits in the engine, and `follow` repeats it for the client. | Each delivery had been two calls, three conversions of its JSON, and a look at all the account's rooms. |
| The engine serves waiting calls together, and rests 40 µs for each, up to 50 ms. | A lone message leaves at once. Under load a frame carries several. |
| A message is encoded once for each kind of reader: its author, those whom it mentions, and the rest. | One who ignores anybody, or has reacted to it, gets their own. |
| Each room's tail is in memory, with its mentions. | Counting mentions had been a full-text query for each member and message. |
| A message that comes in order is written once, with its place. Its terms wait for the commit, and go in sorted. | FTS5 began a segment for nearly every message, since rooms' positions interleave. |
| A room's end is found from its last message, a stream's cursor is saved every 5 s, and a try is forgotten at its acknowledgement. | Each had dirtied pages of its own. |
| Read marks share syncs, which take a fifth of the time at most. Their answers wait. A mark's newest digest is moved, and not made anew. | A mark in a busy room read every message of the last 25 to 50 s. |
| The node does not check the posts that it has just signed, and signs 16 publishes at once. | It checked each twice: at the acknowledgement, and from its stream. |
| A room with nothing to do is left alone between its upkeeps. | Each was driven twice a second. |

A tail counts only while its room's number and revision are those that it last saw. So a change that knows nothing of it ends it. A test compares memory with the file after each of 1,800 random changes.

## What was not done, and why

- **Commits by the second, with a log of statements between them.** In the tail of Zipf's law that halves the pages at best, by a count of distinct rooms, and it is a second way to recover.
- **A table of fresh messages, which are indexed later by room.** Every read mark would have to empty it first.
- **Fewer indexes.** Reviews by node and slow mode need two of the eight, and expiry, marks and cursors the rest. The whole insert is 5% of the thread.
- **Trusting all that comes from the node's own name.** It was tried. A test in which a node replays another's message then showed that message, so it remembers what it has signed.
- **Deferred terms in the timeline.** A commit of the database alone lost them, as three tests showed. The database holds them now.

**A bug that it showed.** A token that is limited to some rooms noted the others as passed. At such a room's next change, the account's other tokens got its messages again.
