# A record names its predecessor in another part

**Problem.** A stream follows the home and each chapter by different ways, and gave their messages as they came. So when a sender went on in a new chapter, one lost packet
let its next message overtake its last. On eight real stores, at 40 ms and 2% loss, that was 16 of 13,288 deliveries, with no fault.

All but the last option were weighed on paper.

| option | why not |
|---|---|
| hold a message until the other parts' marks have passed it | An idle home reports nothing, so each message would cost a read. |
| read the other parts when an origin appears in a new one | A stream cannot tell a first message from one that has overtaken. Each rare sender would cost every subscriber a read. |
| the writer pauses before it changes parts | It slows publishes, and no pause is long enough for every link. |
| the writer stays in the old part for some seconds | A chapter's end forces a change, and it still rests on a time. |
| name the predecessor inside the sealed message | A retry after a restart must seal the same bytes. |
| **name it in the envelope** | Chosen. It costs no packet, and 24 bytes (41 at the home) on about one message for each sender and move. |

The envelope is stored, so that a backlog and a sweep have it too. The log's format is therefore 3. The longest frame is part of that format and has not grown, so a record within 24 bytes of the longest goes without.

**What waits.** Holding back only that sender would make a false predecessor harmless. But the part's cursor would have to stand still meanwhile, and a reader that names a later message in place of a cursor
would skip the held one. So the whole part waits, for 5 s at most. A liar can cause that once in 10 minutes, and the order is then as it was before this change.

A page of the backlog reads its parts at different moments, and can have the same fault. It is cut there and read on, up to four times for a stream. The first version did that to incomplete pages too,
whose missing part is simply down, and held a stream up for seconds (`a_cursor_that_has_passed_an_unreachable_chapter…`).

| simulated: 12 streams, 4 senders at 20 a second, 40 s | deliveries | swaps across parts | within one |
|---|---|---|---|
| chapters, before (6 seeds) | 232,764 | 132 | 11 |
| chapters, after (6 seeds) | 232,800 | 0 | 11 |
| no chapters (36 seeds) | about 1,400,000 | | 42 |

**What is left.** The swaps within one part are not of chapters. In the one that was looked at, the message was acknowledged in one round trip and came a further one late to half the streams, as if their root had missed it and had it from a spare.
Six seeds without chapters showed none, which first suggested a second fault of chapters.

**A planner's ties.** The longer records changed where one test's chapters fell, and its first home then held 51% of the messages, where half is allowed. Places that were equally empty were chosen by chance, and
could share two homes with the topic. The planner now prefers other homes. Among 12 stores that took the first home's share from 13 to 51% down to 7%, in each of 12 seeds.
