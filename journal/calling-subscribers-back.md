# A subscriber that was cut off between two messages

**Found by** the outside check of 4ed7657.

**How it showed.** After a heal, a quiet stream was 17 to 36 s late.

**Cause.** A source dialed a subscriber whose link had failed only if a delivery was unconfirmed. But a new start, or the end of a stream, also makes the source drop a dead link. The subscriber had sent nothing, so it waited for its next beat.

**Fix.** The source dials whenever the link carried a stream, or one that the source had ended itself. It does not if the subscriber had left all its streams, which is how idle shortcuts close.

**Tests.** Those in `streams/callbacks.rs`.

**Cost.** A subscriber that has died is dialed like any absent partner.

## The heartbeats

The subscriber tells its new source how far it has got, and the source fills the gap from the last 30 s that it keeps. So one dead store does not send a whole crowd to read history.
The subscriber sweeps only if the reports do not join up, or after 15 s without a source.

If the entry is dead too, or the source was a relay, the subscriber finds out by a heartbeat:

| the link | gets a heartbeat after a silence of |
|---|---|
| has a message every *n* seconds | 3*n* seconds, and at least 1 |
| is quiet | 1.5 s for each link that feeds the node, and at most 57 s |
| is a quiet shortcut, among 40 such links or more | 200 to 260 s, since an entry watches its store |
| leads to the entry that passes tips on | at most 40 s |

Tips and word of a death can be lost with any link on their way. So when such a link has been replaced, the subscriber tests every link between itself and the root.
It does the same when a message that a tip named is late. A message is thus at most a minute late after the last fault.

A node that is [cut off](../docs/internals/protocol.md#silence-and-redialing) says that its streams are interrupted, and keeps their frames back from the links that it spares.

A stream tries three sources in a row. It then tells its users that it is interrupted, and pauses for up to 10 s between tries.
