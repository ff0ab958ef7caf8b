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
| With over four calls under way, rounds begin up to 10 ms apart. | Below saturation each message had a commit of its own. |
| A join, and an account's first read, look only at rooms that have jobs. | Both went through all the node's rooms, so a start cost accounts times rooms. |
| A room with nothing to do is left alone between its upkeeps. | Each was driven twice a second. |

A tail counts only while its room's number and revision are those that it last saw. So a change that knows nothing of it ends it. A test compares memory with the file after each of 1,800 random changes.

## What each gains

[The manual](../docs/performance.md#rooms) has three rounds against 0.4.0. These are single runs in rooms of ten, on four cores of a machine whose load average was about 60, where a signature took 25 µs.

| step | messages a second | µs on the rooms' thread | kB written |
|---|---|---|---|
| 0.4.0 | 300 | 2,960 | 126 |
| waiting in the engine, pushing, and encoding once | 1,000, which filled it | 1,196 | 51 |
| all of the table above, but for the pace and the jobs | 2,000, which filled it | 505 | 29 |
| with the jobs, without the pace and with it | 1,000 | 814, and 554 | 90, and 45 |

The pace costs latency: the median delivery went from 6 to 30 ms at that rate. It gains nothing on a full thread.
The parts of the third step were not switched one by one. Its two profiles give these, roughly:

| µs | before | after |
|---|---|---|
| counts and mentions | 340 | 10 |
| the rest of `updates` | 170 | 100 |
| keeping and placing | 110 | 55 |
| checking signatures | 77 | 7 |
| the commit, which now has the terms | 78 | 73 |
| the driver's jobs, with the author's signature | 90 | 75 |

**The floor** is about 100 µs for a send and 10 for a delivery, by measured primitives: 200 µs in rooms of ten, and 1,100 in rooms of 100. The node takes 3.9 and 2.5 times that.

**What limits it.** The profile is flat now. Copying memory is 7%, and no other function over 6%. Most of the rest looks like cache misses among tables of accounts, rooms and arrivals, about a dozen for each delivery.
The next step is more threads. Encoding frames and committing could each leave this one, for about a fifth each. Sharing rooms among engines would gain more, but an account's cursor and its marks span its rooms.

## On a quiet machine

32 EPYC cores, 97f9fa98 and 026756b5 in turn, 8 s at each rate. No answer was wrong. Each release kept its folder, so later runs began with more messages, and the host was busier in the third.

| | messages a second | delivery p99, ms | refused | the node's CPU for one, ms |
|---|---|---|---|---|
| rooms of 10: 0.4.0 | 300 | 90, 46, 47 | 0 | 4.3 to 4.4 |
| | 600 | 3,194, 5,198, 7,556 | 0 | 2.4 to 2.8 |
| now | 2,500 | **1,386, 7,301, 9,098** | 0, 0, 178 | 0.66 to 0.84 |
| | 5,000 | 12,298, 15,412, 16,481 | 3,546 to 12,497 | 0.62 to 0.99 |
| rooms of 100: 0.4.0 | 35 | 98, 119, 136 | 0 | 26 to 31 |
| | 70 | 468, 842, 294 | 0 | 20 |
| now | 700 | **128, 227, 3,141** | 0 | 2.1 to 2.4 |
| | 1,000 | 356, 1,468, 6,624 | 0 | 1.7 to 1.9 |

So more cores do not help, since the one thread takes 0.4 ms or more a message. **It slowed from run to run,** and a start grew from 7 to 36 s. [The sequel](rooms-that-grow.md) has why.

## Beside others

`scripts/rooms_peers.py` plays only the messages, in rooms of ten, on one server. Each ran three times for 8 s on those cores, beside other work, and every delivery was checked.

| | users; rooms of each; a second | CPU for a message, ms | before it answers, it syncs |
|---|---|---|---|
| Ledgerpost, all five nodes | 3,300; 20; 1,500 | 1.43, 1.37, 1.35 | three stores' logs |
| Prosody 0.12, with its archive in files | 1,000; 20; 80 | 5.6, 6.0; the time limit ended the third | nothing |
| the same, past what it could take | 1,000; 20; 200 | 5.7, 6.1, 6.4 | |
| Synapse 1.163, one process on SQLite | 50; 4; 4 | 112, 109, 116 | its database, by SQLite's default |

The loads differ, since each was offered about what it could take, and batches favour the higher rate: at 500 a second, among 10,000 users, all five nodes took 3.2 ms. Synapse is meant to run on PostgreSQL with workers, which was not tried. All data was in memory, so no sync cost anything.

## Many users

The target is 100,000 connected users in 20 rooms each, with a p99 of 300 ms and ready 30 s after a restart. **It is missed.** A process on this machine may have 20,000 files, so `users = 10000` ran, once each way, at 500 messages a second.

| | delivery p99, ms | ready after, s | memory, MB | the node's CPU a message, µs |
|---|---|---|---|---|
| 10,000 users in 20,200 rooms | 87 | 34 | 1,640 | 2,145 |
| with `probe_s = 1.5`, as clients probe among siblings | 92 | 33 | 1,640 | 2,693 |

- A start reads two topics for each room and each account, and 3,300 users took 10 s. So ten times as many would take over five minutes, and 16 GB. A start must read a room only once somebody wants it.
- The probes took 0.27 of a core, or about 40 µs each. For 100,000 users that is nearly three cores.

## What was not done, and why

- **Commits by the second, with a log of statements between them.** In the tail of Zipf's law that halves the pages at best, by a count of distinct rooms, and it is a second way to recover.
- **A table of fresh messages, which are indexed later by room.** Every read mark would have to empty it first.
- **Fewer indexes.** Reviews by node and slow mode need two of the eight, and expiry, marks and cursors the rest. The whole insert is 5% of the thread, and writing all pages 12%.
- **Trusting all that comes from the node's own name.** It was tried. A test in which a node replays another's message then showed that message, so it remembers what it has signed.
- **Deferred terms in the timeline.** A commit of the database alone lost them, as three tests showed. The database holds them now.

**A bug that it showed.** A token that is limited to some rooms noted the others as passed. At such a room's next change, the account's other tokens got its messages again.
