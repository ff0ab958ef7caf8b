# Notes that clear more cursors

**The problem.** After [notes of what expired](notes-of-expiry.md), five tests of a vain or early `expired` still failed, and the outside check had met one more that nobody had traced.

## The warning after a damaged disk

A stream through an indebted node heard `expired` from a cursor 150 s old, under a retention of 30 days. Five seconds earlier the one store that asked for 10 s had lost its state file.
Three things must meet for that, and `a_store_with_a_short_retention_that_loses_its_state_file…` has them all.

1. A store with a log and no saved count guessed that its *own* setting had let messages go. That is true at an upgrade from the first release, and false after damage.
2. It also took everything before its start to have expired, so its notes could clear nobody.
3. The middle keeper's word counts, so that did no harm until a read had only one or two answers.

Earlier trials had two keepers down at most, and so lacked the third. The check's record shows refusals for debt all around the warning, but not who answered, so that part is inferred.
Such a store now claims nothing, and learns the past from its fellows as a new one does.

**Wrong guess:** that a topic's book kept one chapter keeper's word. It takes only that of complete pages.

## What is stored now

| change | which of the five tests it mends | why it hides no loss |
|---|---|---|
| A note also has the latest arrival of any message but its last. | `a_cursor_from_just_after_the_last…`, `a_new_streams_cursor_lasts…`, `a_stream_hears_of_no_expiry_after…` | No page gives the message that has its cursor's own key. |
| A catch-up copies each topic's note, 2,048 at a time. | `a_cursor_is_cleared_after_a_refill…` | They are the notes that the outline used to join. |
| An incomplete page goes by the notes of those who answered. | `a_cursor_is_cleared_while_two…` | Its cursor stays as old, so the next whole page judges again. |
| A keeper's own note is judged by that keeper's mark. | none, but the first change helps only if the last message stood alone | Had nothing expired, that keeper would have given the same answer. |

The first change was first limited to arrivals up to the cursor's newest mark. A new stream's cursor missed that by 2 ms, since its root reports before the other homes store. The limit is now the time within which a retry is no new arrival.

One passing test demanded a warning in vain. `a_reader_is_told_once…` had a cursor at the end of a burst, whose two unread messages were both still there. It now demands both of them and no warning at that time. It then reads every 100 ms, and demands the warning of the first page that lacks one.

**Cost.** A note is one time longer. Each catch-up, also after a plain restart, reads about 60 bytes from each source for each topic with a note. It stops asking after 2 s, and takes one bound for the rest.
Copied notes are rows of the state file, 65,536 at most, and only changed ones are written. These figures are reckoned, not measured.
One run on imitated slow machines, where nothing expires, was as before: all acknowledged, 115 packets a publish, and a p99 of 164 ms.

| rejected | why |
|---|---|
| refusing the partial page | Its reader asked for whatever there is, and `complete: false` is already the truthful answer. |
| saving copied notes with the floors, in one value | Up to 3 MB for each of 32 answers from each source. |
| writing them into the log | It needs a new confirmation from the disk, and would mix other keepers' arrivals with the log's own. |
| copying only after a loss | A store on an old disk cannot always tell that it has had one. |

## Keeping 0.3.0's formats

These changes (K16, K17, K18, K20 and K22) first put the new time inside each note, on the wire and on disk. An upgrade one node at a time then refused 30% of publishes, and they were [taken back](fixes-that-wait-on-a-branch.md).

| option | verdict |
|---|---|
| new versions of the log and of three frames, behind an ability | Reasoned: each reader needs both layouts, and a source must know who asks. |
| **a note is encoded as before, and the new time follows at the end of its frame or file** | Chosen. A note without that time says more than is true, which is always safe. |

The notes' file has a second envelope, and a `Finding`, a question and an outline have further fields. The manifest and the saved floors are unchanged.
What 0.3.0 noted stays as coarse as it was, so its cursors can still be warned in vain.

## What is left

Each needs a cursor older than the retention.

- **The cursor is from within 13 s of two or more messages,** and a keeper has caught up since they expired, or one without a mark answers. Only the ids of all those messages, in the note and in the cursor, would settle that.
- **A stream, or a page over chapters, while two keepers are down.** The two may have had a message with a third that denies it. A stream could carry the doubt in its cursors until they return, which was not built. Waiting for them would break the promise that streams go on.

## Two keepers that disagree

Where only two could be reached, the one that said `expired` won, so a liar could say it of any cursor. The reader cannot tell which lies, and now says so: a whole page is refused, and a partial one is incomplete and leaves its cursor as old as it was.
The third keeper settles it on its return. Honest keepers differ by less than the margin of expiry, and within that the later still counts.

**Cost.** Beside a dead keeper in a group of three, a liar can have whole pages refused, as it could by keeping silent.

## A burst just before the cursor, after a refill

**Tried:** judging an inherited note by the answering keeper's mark, as its own notes are. That is one line, and `…just_after_a_burst_is_cleared_after_a_refill` then passes.
But it hides a loss. A message reaches one home before a read that leaves that home out, and the other two just after. Once it has expired, those two lose their disks, and inherit only the early arrival.
`a_cursor_is_told_of_a_message_that_was_in_flight…` is silent with that line, and its keepers' answers are of the same kind as the burst's. So the vain notice stays.
Refusing would not do either: no later answer can settle it, so the reader could never go on.
