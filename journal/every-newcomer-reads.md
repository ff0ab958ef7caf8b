# Every newcomer reads

**Found by** model testers: `lagging_feed_gives_old_messages` (N32) and `new_stream_gives_messages_of_fast_clocks` (N34).

**How it showed.** One who joined a feed that was behind got 69 messages from over 3 s before. And after all clocks had been fast, a new stream gave that time's messages at its first read.

**Cause.** A stream counted as caught up for a second after any batch, or after a start with a fresh report. Neither says how old the batch is, nor what sorts after the stream's first cursor.

| option, all but the last on paper | verdict |
|---|---|
| Count only a batch whose arrivals are recent | The reader knows the arrival clock only from that same feed. |
| Inquire, as a held message does | It takes 0.8 s, sends reports down the whole tree, and has the same clock. |
| Trust a start whose reports are fresh | A witness's mark is always older than the start, so that needs a window again. |
| Give the newcomer a stream of her own, which begins with the latest page | She would not wait for the backlog. But streams would have to be merged again, as resumed ones are. |
| **Read before anybody joins** | Chosen. `CURRENT`, `current_until` and `Command::Sweep` go. |

A stream without a feed, or over chapters, begins with a read anyway. Its first subscriber needs no second, which `Command::ConfirmStart` says. All who come later share the next read.

N34 ends with it: the read passes what the fast clocks stamped before anybody listens.

**Tests.** `one_who_joins_a_busy_feed_that_is_behind…`, `a_new_stream_gives_nothing_that_was_stamped_while_all_clocks_were_fast`, and both cases.

**Cost.** One read for a newcomer to a busy topic, as to an idle one before. A node makes one at a time for a topic, and its live messages wait for it. If the feed is so far behind that reading its backlog takes 8 s, the newcomer is refused.

## That cost was too high

A model tester broke it in plain use: `newcomers_stall_a_busy_stream`. The read fetched again what the feed was bringing, over the same uplinks, and held the feed up. With 90 messages of 4 kB a second, 110 of 111 newcomers were refused, and the listener fell 13 s behind.

**So the first option is built after all.** "The reader knows the arrival clock only from that same feed" was a wrong guess. It has the feed's start too, and a feed that falls behind was once on time. A follower keeps that clock by the quickest word that it has had, and counts as caught up if its last report is under a second old by it.
A stream's first subscriber still reads, which N34 needs.

**I called that mended after one run, and it was not.** The same tester ran it six times: 0, 0, 21, 22, 103 and 118 of 125 were refused. One lost packet puts a feed a second behind, and the read that follows keeps it there.
So a newcomer now waits for a feed that is behind while that flows, and the node reads only once it has stopped. In six runs none was refused. The listener was 0.2 to 0.3 s behind in five, and 5.4 s in one, which is not traced. So the case stays open, as `sometimes`.

**Left.** A newcomer still waits for the whole backlog. `lagging_feed_gives_old_messages` has about 8 s of backlog, and its newcomer was refused in half of the runs. She now tries again there, and the refusal is the open case `lagging_feed_refuses_a_newcomer`. It ends only when a newcomer has an outset of her own.
