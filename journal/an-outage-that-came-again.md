# A stream that began during an outage gave old messages

**Problem.** A test that was expected to fail showed one old message: on a topic with chapters, after two spares had returned.

**Wrong guess: that this was all.** We tried other keepers, and five kinds of failure, on a plain topic too. After one home had been killed for 400 s, a stream gave all 400 messages from before it began. There were three causes.

| what came | cause | fix |
|---|---|---|
| the last message of a topic with chapters | The stream begins with a page, and the cursor of a partial page [leads back](cursors-of-incomplete-pages.md) to that page's start. | A stream from now is owed nothing there, and drops the way back. |
| all that a killed or stopped home had missed | What a home lacks from [the time in which it held everything](a-stream-at-a-meeting.md) is new. After a restart it took that time to end at the clock in its resume note, which runs on while the process is down. | It ends at a saved stop, or else at the log's last arrival, as after a power cut. |
| up to 13 s from before the failure | Only two keepers can show those, so they are not [settled](settled-copies.md), and a spare's copies are new. A keeper that returns is also read from 13 s back, and one voucher is too few. | A start for a new subscriber names the last 23 s of messages, with their arrivals. |

The second made those copies late for every cursor too, by the same rule. After an outage of 160 s, [cursors gave](old-repeats-beside-wrong-clocks.md) 2,049 repeats in three runs, and now give 72.

| for the third | why not |
|---|---|
| take them from the start's reports | Only a new root's reports reach back so far. |
| name them with those that [just went by](a-message-that-went-by.md) | Those have no arrival, so a retry just after the start would look old. A moved stream that lacks one also reads history. |
| give an absent keeper a mark at the stream's start | Its clock may lag, and a new message would be skipped. |
| **a list of their own** | A retry arrives over 5 s after the arrival that is named, and is still given. |

The first three were weighed on paper. A message that one keeper alone has listed is left out of the list while four report, since it is a failed publish that may yet appear.

**Cost.** About 16 bytes for each message, and at most 4 kB, once for each new subscription. A stream that moves gets none.

**Tests.** The last three in `streams/fresh.rs`, and `a_new_stream_gives_no_old_message…` in `chapters/outages.rs`.

**What is left.** All of it gives an old message, and none loses one.

- A stream over chapters goes on from a page's cursor, and gets no such list. If it begins within about 16 s of a failure or a return, it can give as many seconds of old messages (`…have_only_just_failed` and `…return_at_once`, expected to fail).
  Starting each part from now would need the user's answer to wait for all of them, and would not help a chapter that is closing. It was not built.
- The list holds 256 messages, so a busier topic can show the same. One plain stream in our trials still gave one message, with a home and a spare down.
- A paused keeper stores the publish that waited in its socket when it wakes. That looks just like a retry, which must be given.
