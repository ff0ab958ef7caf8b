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
- A dead home returns empty. The two others then give its last 10 s new arrivals, in the way that those first came (`…a_home_that_returns_empty`, expected to fail).
  Marking them as copies would not do alone, since a keeper tells only its latest arrival, and none could vouch. This may also be why cursors repeat so much after emptied disks (K40).
