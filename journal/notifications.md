# A subscription is a cursor, and each try asks again what to send

A user who had closed the chat page learned of nothing. Options without numbers were dropped on paper.

## What is kept

| option | verdict |
|---|---|
| a queue of finished requests on disk | A retry an hour later would send a deleted text, or a room that its user has lost. Each rule would need a second copy that cleans the queue. |
| a task for each subscription that calls `updates` | It would encode every message of every room for each subscriber, and charge it to their quota. |
| **a cursor in the timeline** | chosen. A restart needs one row, and a dead receiver costs no memory. The price is that a failing notification holds up those behind it, for 80 minutes at most. |

History is numbered like news when a direct room is accepted, and so is its last minute when `rooms.db` is rebuilt. So each room of a subscriber has a floor:
the present while its history is being read, and at most the history's end after that. The end alone would lose a message that came during the read.
The present alone would let a wrong clock silence the room. Cursors and floors lie in `rooms.db`, so that they are lost together with the numbers that they name.

At first a new room's floor was set just after its join was answered. On a busy machine, a greeting could be stamped in between, and then never notified.
Forty joins, each with a greeting, missed one in 10 of 18 runs on three overloaded cores. With the floor set before the answer, none of 36 runs did.

Levels first had a table of their own, to spare a change of the export's format. So a muted room rang again after a move. They are now part of the account, and its export and backup carry them as they do ignored people.

## Age without a clock

Nothing notified that was over a day old, by the sender's time against the node's. With the node's clock two days ahead, a test got no notification at all.

| option | verdict |
|---|---|
| the neighbours' median clock | It is wrong when all clocks are, and a retry keeps a wrong first time. |
| no limit | A receiver that comes back after weeks would get all of them. |
| **how long the node has had the message, by its monotonic clock** | chosen. It notes the timeline's number every ten minutes. A node that was off for days now tells of what is still unread from then. |

An invitation counted as earlier than a subscription by its time too, with 12 s to spare. After an import, one from just before did notify. Subscribing now waits for the inbox's first read, and so knows which were there.

## Deletions that the node has yet to hear of

A node that had been paused for 15 s sent a text that was deleted meanwhile, since a room's messages and its changes come by different streams. That race showed in one run of eight.
A retry that fell due during the pause lost it whenever the network came back later than the program.

| option | verdict |
|---|---|
| wait for the room only after a start, as first written | It misses a pause and a cut. |
| wait while the stream says that it is held up | A node that has just woken does not know yet. |
| a new read for each notification | A busy room would cost a read for each message. |
| **a whole read of the changes within 5 s, as for a private send** | chosen. A room that notifies costs at most a read every 4 s, and the first notification of a quiet one waits for that read. |

The wait ends after 30 s, or one room that cannot be read would silence all others. In the benchmark below, three runs without it and then three with it, a webhook's p50 went from 21-22 ms to 22-23 ms, and its p99 from 59-73 ms to 66-102 ms.

## Libraries

| crate | verdict |
|---|---|
| `web-push`, `ece` | not built. The first rests on the second, whose one bundled backend is OpenSSL. |
| `web-push-native` | chosen, for the encryption. It writes a record size equal to the record's length, where RFC 8291 asks for more, so the node puts 4096 in that header field. |
| its `vapid` feature | left off. It drops the port from the token's audience, and brings a second set of signature libraries. The token is two JSON objects and one ES256 signature by `aws-lc-rs`. |

The tests decrypt with npm's `http_ece` too, and check webhooks with `standardwebhooks`, so that one library's mistake cannot agree with itself.
No real push service was reached. Some are said to refuse a token with no contact, so the page passes its own site for an operator who has named none.

The request goes through `hyper` on a socket that the node has dialled itself. So there is no redirect, proxy or second lookup to turn off.
Each request has its own connection, which costs round trips, and leaves no pool to outlive a judgement of its address.

## Measured

`web/bench/notifications.ts`: 100 users of one node in one room, ten messages a second, so 1,000 webhooks a second at the level `all`. Each arrived, and none twice.
Four nodes of a development build and the mock shared four cores of a busy machine. These are all three alternating runs, in ms.

| | a send's p50 | its p99 | a webhook's p50 | its p99 |
|---|---|---|---|---|
| no webhooks | 5.4, 5.1, 5.2 | 12, 12, 14 | | |
| `mentions`, and none is made | 6.0, 5.9, 6.4 | 15, 13, 16 | | |
| `all` | 5.9, 6.4, 6.3 | 21, 17, 13 | 20, 20, 23 | 54, 62, 63 |
| `all`, as first written (an earlier series) | 6.3, 6.2, 5.6 | 14, 18, 12 | 22, 20, 17 | 1,273, 838, 535 |

At first a subscription that found the node's 64 slots taken looked again after 100 ms, which I had thought fair enough. It then met the next message's burst, again and again.
Now it waits in a queue.

Without the limit of 8 requests an account, three accounts with silent webhooks held another's up for the whole timeout of 10 s.
Eight accounts could still do that, with receivers that had not failed before. Now the last third of the slots goes only to accounts that have no request under way, so it takes forty.
The 128 sockets are split 96 to 32, where they were even. Freeing a slot after 2 s of silence would bound the wait for any number of accounts, but needs five times the sockets, which the node does not reserve.

Ten rules were taken out one by one, to see a test fail for each. None failed without the wait for a room to be read after a start, so that got a test of its own.

## `reqwest` cannot bound what it reads

A filtering resolver in `reqwest` 0.13 would do for addresses, redirects and proxies, with a second check for literal addresses, which skip the resolver. But hyper skips any number of interim heads, and `reqwest` has no limit on them, no hook for them,
and a connection type that cannot be wrapped. Against a local server that sends `100 Continue` without end, one request of a release build read 340 MB and took 3.4 s of CPU, all that a busy machine gave it, until its timeout of 10 s.
Today's sender stops at 64 KiB, which `endless_continues` demands. So it stays: about 70 lines that join hyper and rustls.

## The limits in detail

| limit | past it |
|---|---|
| 32 subscriptions an account, and 4 for a token with limits | `400 invalid` |
| 20 notifications a second for an account, after a burst of 200 | they wait |
| 8 requests under way for an account, and 96 for the node. Receivers that were slow or failed last time share 32 more. A third of each is kept for accounts that have none under way. | they wait. A request with no answer after 1 s counts only for its account, while the node has [files to spare](../docs/configuration.md#api). |
| the user's read quota, in which each try counts | they are dropped |
