# What a connected user costs

**Problem.** A user with 20 topics took 55 KiB against a target of 15, and a delivery cost about as much as in NATS, where half was wanted. [Performance](../docs/performance.md#many-users) has the workload and today's figures.
The host was busy throughout, so CPU varies by a quarter between equal runs.

## Memory

A heap profile of 2,000 users, with 3.9 topics for each, showed what each change could gain. They were not built one by one.

| kB a user, fresh and resumed | what | now |
|---|---|---|
| 14.3 | a cipher key for each subscription | one for a topic, made at its first message |
| 8.2 | the WebSocket library's read buffer | 0.5, fed from a buffer on the stack |
| 2.0, 7.9 | its write buffer, which never shrinks | frames go past it |
| 3.3, 6.7 | a session's queues, as long as in its first burst | freed while it only listens |
| 3.6, 2.6 | feeds, inline in a half-empty table | boxed |
| 9.4 | the core's streams: 2.4 kB a topic | unchanged |
| 7 | tables of subscriptions and listeners, the task and the account | nearly unchanged |

Resident memory fell from 58 to 62 KiB to 30 to 32, and resumed from 66 to 81 to 38. Where users share 381 topics, it fell from 45 and 46 to 13.4 and 17.2.

**The target is missed for small topics.** Each costs 4.5 to 5.5 KiB of resident memory, half of it the core's cursor, signed reports and tips. At five users a topic that alone is over 15 KiB a user.
A resumed user's extra is most likely the storm's peak, when 200,000 cursors wait at once, left in half-used pages. That was not profiled again. A tail also keeps a whole cursor for each step, which was not changed.

## Deliveries

**The floor is the write.** One message to 10,000 idle clients costs 12 to 14 µs for each, and 17 to 22 in NATS. Under load half of the time is the kernel's TCP, which on loopback includes the receiver's side. Most of the rest looks like cache misses.
So 240,000 a CPU-second need three messages in each write.

**Wrong guess:** that the old code wrote once for each message, so that gathering four would triple it. It was saturated, and so already gathered two.

| thousands a CPU-second: fresh, resumed | | p50 ms |
|---|---|---|
| before, three runs | 135 to 155, 125 to 171 | 46 to 80 |
| the changes for memory, one run | 186, 226 | 66, 88 |
| and the hub rests 8 µs for each client that it woke, one run | 336, 208 | 171, 81 |
| and 10 µs, plain writes, and no look at sources that did not wake the task, three runs | 239 to 306, 228 to 265 | 79 to 88 |

The two middle rows had a very busy host, so the steps' own gains are unsure. **The price** is up to 100 ms for a message that follows one for a crowd, and about 20 ms at the median here.

On paper, a timer for each connection would spare the users who are not in the crowd, but adds a timer to each write. Holding back only large topics would not merge one user's different topics.

## A million accounts

The limit was a constant, behind which four things looked at every account: expiring devices every 5 s, on a thread that serves clients; each revocation; the minute's count of use, which copied every key; and the list, which was built as one JSON tree.
Now the first has an index, the second searches only while the file is busy, the third copies pointers, and the list has pages.

In one run with 999,991 accounts, before the index, the node started in 3.2 s and took 1,396 MiB. Publishes took 1.6 ms at the median and 30 at worst, a new user 2 ms, a revocation 9 ms, and listing all 5.5 s.

**Left.** Those accounts had no use and no rooms. Use is saved at 1 kB a second, so with 400,000 active users a crash forgets hours of it. Rooms still copy the table of all users whenever an owner's token ends.
