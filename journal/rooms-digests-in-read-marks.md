# Digests in read marks

**The problem.** A [read mark](rooms-what-a-node-has-not-read.md#a-read-mark-in-another-order) named the last 32 messages that were read, and passed all earlier ones off as read.
After an import or a lost `rooms.db`, that took in any that had yet to reach the old node.

| option | why not |
|---|---|
| The network's cursors with each mark. | On paper: a cursor for each topic of a private room, and a second read of all unread messages for each account. |
| A message is unread if it was published after the mark. | On paper: it mends the test, whose message is a retry, but not a slow clock or a late stream. |
| Sums over spans of sending times. | On paper: a retry keeps its first time, so the spans must cover the retention, and the longest is always expiring. |
| **A count and a checksum for eight spans of publishing times.** | Chosen: 53 bytes in a busy room. |

Stores refuse a publish that is a day old, so the spans need reach back only that far. Hidden messages count too, so a deletion spoils nothing.
If a span has one message more, the checksums differ by its time, and the mark goes just before it. With any other difference the mark goes to the span's first message, which is the safe side.

| a mark in a room with 100,000 messages a day, in single runs of a test build on a busy machine | ms |
|---|---|
| spans that end at the mark | 6 to 10 each |
| spans that start at round times, with their digests cached | 12 for the first, and then 0.02 to 0.11 at the same place |

The first would have let a hundred readers of such a room fill the node's one thread for rooms. Each message also costs a column and an index entry, which was not measured.

**Left open.** A room's oldest span shrinks as it expires, so a lower count is excused there, and can hide a late message. Not excusing it would make everything unread after each rebuild, wherever the retention is a day or two.
A test that is expected to fail shows it.

No digest of a fixed size can mend that. Expiry can stop at any message, and the new timeline must then tell whether the oldest that it holds was among those read. That takes some bits for each message.
Only the first option would do, since keepers know when each message arrived. It has not been built.
