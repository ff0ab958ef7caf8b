# A copy of an old message is no news to a stream

**Found by** the testers of the suspects and of the record, both models (N47), and by the project's own tests (K27, K28).

**How it showed.** One store was killed after a burst, and streams that began 3 s later gave hundreds of old messages. Streams over chapters gave up to 16 s of them.

**Cause.** Only two keepers can show a dead home's last messages, so a spare's copies of those [count as new](settled-copies.md). A keeper without a mark is also read from 13 s back.
A stream's only defence was [a list of 256 ids](an-outage-that-came-again.md) in its start, which it forgot after 20 s, and which a stream over chapters never got.

| option, on paper | why not |
|---|---|
| a longer list | It moves the edge. A topic can have a million messages in those seconds. |
| leave out whatever comes only as a copy | A late message whose first holders have lost their disks would be missed (`…whose_first_holders_lost_their_disks`). |
| filter the events above the stream | The cursor has passed a message by then, and a retry just after the copy would be lost. |
| **ask the keepers, in the sweep that meets it** | Chosen. They store the missing fact: when each last got it, and from whom. |

**Fix.** A stream from now keeps its *outset*, for each part. A message that sorts before it, and that no keeper lists as published since, is doubtful (`client/history/outset.rs`).
The page asks all keepers for its arrivals. It is old if one has had it behind the stream's marks, and none from its publisher since. A doubtful message that comes live is treated as a gap, so one rule judges both.
Nothing is remembered of a message that was left out, so a later retry is judged afresh. A copy of a message that was given is judged likewise, since it would go to all who have joined since.

**Wrong guess: that any keeper may vouch.** Streams then left out what an island had acknowledged apart (`streams_give_what_was_acknowledged_apart…`). Only one that the stream began with counts, and no copy that was dated back.

A stream over chapters began even if nobody had answered for an open chapter, and later gave all of that. It now tries again for 8 s, and is then refused.

A paused keeper stored the requests that had waited in its socket, which looked like retries. It now refuses publishes for 250 ms after a pause of over 4 s (`…the_socket_of_a_paused_home`).

**Tests.** `a_fresh_stream_gives_nothing_of_a_burst…` (1,500 old messages without the fix), the two of `a_new_stream_gives_no_old_message_though…`, and `a_stream_neither_begins_nor_catches_up…`.

**Cost.** One more round in a sweep that meets such copies. No format changes. On imitated slow machines at 80 µs a datagram, two runs each: all acknowledged, and 112 packets a publish against 115 to 116 before.

**What is left.** All of it gives an old message, and none loses one.

- Every keeper that could vouch is away, or does not answer twice.
- A relay holds a request for over 5 s. On the keeper's disk that is a retry, which must be given.

## A home that returns empty

The two other holders then *echo* its last 10 s: they give those messages new arrivals, in the way that they first came. A new stream took those for retries, and so did a shared one for all who had joined since.

| option, all but the last on paper | verdict |
|---|---|
| echoes arrive as copies | A keeper tells only its latest arrival, so none could vouch. And a reader of 0.4.0 would miss a retry behind one. |
| a new kind of row in the log | Not needed: an echo has since got [a mark](a-cursor-speaks-for-one-try.md), and the log keeps every arrival. |
| leave every echo out | It may hide an acknowledged retry (`…a_retry_that_has_since_been_echoed`). |
| **an echo is doubtful, and a keeper that is asked also tells the arrival before it** | Chosen. The echo stands for that arrival if the stream began later or has had that try. Otherwise it counts as a publish, as it does from a keeper of 0.4.0. |

**Cost.** A byte in each answer. A stream that meets echoes reads history once. A cursor that is no stream's still repeats them.
