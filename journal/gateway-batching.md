# How requests reach the core

**Problem.** The core is one thread, and 200,000 publishes a second leave it 5 µs for each. Forty idle nodes must also share
one core. So the gateway has to be nearly free both at rest and flat out, and must never make the core wait for a client.

**Sessions, not futures.** The usual design gives each request a task, a one-shot channel and a timer. Here a
connection has one mailbox, one table of pending calls and one timer, and both directions move whole vectors under a lock.
HTTP opens a session for each request, so it stands in for the usual design, with a system call each way on top. At 256 B it
costs 48 µs of gateway CPU, against 3.5 µs on the binary WebSocket, in front of a fake core. Text frames cost 5.1 µs,
so nearly all of the gain comes from batching, and little from the binary form. That form pays for pages: 23 µs, against
115 µs for JSON over HTTP.

The aim was 1.5 µs a publish, and it was missed, though on an oversubscribed machine. In a profile, sealing and hashing took about 37%,
copying 11%, allocating 9%, and the table of pending calls 6%. The surprise was 16% for finding the topic among 10,000 cached ones,
presumably in cache misses; deriving the key each time [turned out to cost the same](peak-rate.md).

**Threads.** Only reasoned about:

| option | trouble |
|---|---|
| run on the core's thread | sealing and JSON would take most of its 5 µs |
| one work-stealing runtime | all its threads exist at rest, and a worker that is woken wakes a second to look for work |
| **single-threaded runtimes, started as connections arrive** | one connection cannot use more than one core |

**Fair shares.** A fixed limit for each user is too small for a node with one busy bot, or too large for one with a
thousand people. A user may take more of a pool only while holding less than is left free, as switches share packet buffers. It
needs no setting, and costs a lone user half of the pool.

**Slow clients.** Fresh subscribers of a topic share one subscription in the core and one encoding of each message; a mailbox
holds 16 bytes for each. Past a bound the mailbox is emptied and the client is disconnected. Pausing the subscription would
stall those who share it, and dropping messages would leave a gap. A client that resumes is behind by definition, so a stream
"as fast as it can be read" would overflow its mailbox again and again. It reads pages instead, each only when the last has been written,
and subscribes once it has caught up. It then keeps a subscription of its own, because rejoining the shared one would mean
comparing two cursors, which have no order. The cost is one subscription in the core for each resumed stream.
