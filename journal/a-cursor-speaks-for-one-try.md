# A cursor speaks for one try

**Problem.** A reader that began between a failed try and its retry missed the retry: 69 of 160 in `resumed_stream_misses_retry`, and 19 of 20 in `live_stream_misses_retry_after_crash`. Now none does.

**Causes.** A cursor took its own key, and the messages of its digest, for read. But a new stream's cursor has passed what went by before it, and so has any cursor of a shared stream for one who joins.
The digest was the variant with another message in between. After a restart, the origin told a retry by a stamp from before the start, and a stamp may lie ahead. Now the gateway says so, in `Command::Retry`.

| option, all but the last on paper | verdict |
|---|---|
| begin a new stream's cursor just after the last key | It misses the digest, and those who join a shared stream. |
| a flag or a time in the cursor | All who share a stream get the same cursors, so the flag would always be set. Nodes of 0.4.0 refuse a longer cursor. |
| take an arrival near the message's stamp for a first try | A guess, which a fast clock defeats. |
| keepers mark a retry's arrivals | It needs no further round, but mends nothing until origins and keepers have upgraded, and a stamp need not say that it is a first try. |
| **the cursor's claim counts once a keeper dates the try that it passed** | Chosen. A publish over 5 s after that arrival, or after a copy, is given. It mends old cursors too. |

**Cost.** A resume from an event's cursor asks one more keeper, once. If that was the root and is down, the last messages come again.
A test demanded that they do not (`a_message_that_was_acknowledged_brings_no_warning…`, with the root down), and now expects the repeat: the other keepers' lists are those of a retry that went past the root.
For 5.5 s after a start, a stamp that is not called a first try waits.

## What the trials found

They now begin readers between tries, owe them the retry, and resume from the middle of streams and pages. Two of the 160 fixed seeds then failed. Both causes were read from traces.

| seed | cause | fix |
|---|---|---|
| 55 | A failed try was carried from its chapter to its home, where it arrived like a publish. The retry came 4.3 s later, and so did not arrive anew. | What is carried arrives as a copy. |
| 910862 | A new stream dates all that went by at its own start, so a retry 3.8 s after that passed for the same try. | A publish counts as a retry from 1 s after the start. |

A later run found a third, in seed 71. Keepers let a failed try that cannot settle arrive anew, and that *echo* passed for a try. The real retry came 3.5 s after it, and the root took them for one.
With repair held off for 12 s, a stream that began 2, 4 or 6 s after it missed the retry, and now none does.

| option, all but the last on paper | verdict |
|---|---|
| the echo arrives as a copy | An acknowledged retry can be echoed too. No keeper would then show its publish, and a stream could take it for old. |
| refuse a publish for 5 s after an echo | Three other keepers can take it, and echoes may come every 2 s. |
| mark it in the arrival's last three bits | One in eight publishes of 0.4.0 would pass for an echo, and could be repeated. |
| **mark it in the last byte** | Chosen. It is a publish in all else. It moves the arrival clock by up to 256 µs, and needs upgraded keepers. |

Seed 0 with empty disks showed a fourth. A retry came 0.2 s after a stream's start, and its batch began a sweep. The page took it for the try that had gone by, and moved the marks past the batch.
A sweep now gives such a retry from the batches that it has held.

**What is left,** by reading. Within its first second a stream relies on its root, which knows the true times. A relay that passes a stream on dates what went by in the same way, with all 5 s.

Of 130 fresh seeds, 70 had a reader between tries, and one failed. In 7710075 a poller missed a message that was acknowledged at its first try, in a chapter, beside a keeper that lies and an arrival clock 256 s ahead.
That seed has moved, but [fresh ones](what-one-liar-still-hid.md) showed such a hole.
