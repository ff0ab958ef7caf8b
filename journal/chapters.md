# Chapters are leases, so nothing is sealed and nobody has to agree

**Problem.** A topic lives on five keepers. On 30 stores of 40 MB one topic was refused after 37 MB, with the network a tenth full. At the target
load about 80 topics each write more in a month than a store holds.

**Invariant.** *An acknowledged message is at its topic's home, or in a chapter whose pointer three of the home's keepers hold, whose range
includes its `sent_at`, and which it reached before that chapter closed.* The writer checks all of that itself before it answers. So a reader
that reads the home, the pointers and each chapter that overlaps its page has everything.

## Options, weighed on paper

| option | why not |
|---|---|
| keepers seal a chapter and name the next (the starting design) | The seal is a fence: it must survive lost disks and changes of group, and be agreed on. Every origin that has not heard pays two more round trips, once a chapter. At 40,000 origins that is 2% of a busy topic's publishes, so it sets the p99. |
| chapters part by `sent_at`, and pages never merge two | A clock may be 15 minutes fast or a day slow. So a chapter cannot end before the highest key it holds, and a cursor must watch it for a day more. Writing late messages twice cures only the second. |
| a chapter is a topic with a key of its own | A retry across a move would seal to another record, and so be another message. |
| all writes stay at home, and old messages move away | Streams and publishes would not change. But every byte is written twice, the log needs compaction, and repair must agree on what was deleted. It deletes acknowledged data. |
| pointers name the lowest and highest key of a finished chapter | One liar's bounds hide the chapter. |
| **a chapter is a lease: a place, a range of `sent_at` and a closing time, all fixed beforehand** | Chosen. |

## What follows from leases

- **Pointers only add.** Two planners, or a liar, make one more place to read. No pointer can hide another, so they are plain messages in a derived topic.
- **The home never closes.** An origin that knows nothing, or whose clock fits no chapter, writes there. So nobody is redirected, and any failure of
  this mechanism leaves a topic as it was before.
- **A chapter's keepers enforce nothing.** A proof already carries the keeper's arrival clock. The origin does not count one from after the closing time,
  and a reader is done with the chapter once its marks have passed that time.
- **A topic that goes quiet comes home** when its last lease ends.
- **A pointer outlives its chapter**, since it is kept a sixteenth of the retention longer, and a lease ends well within that.

The price is paid by readers of busy topics. A page reads the pointers, the home and the open chapters: three quorums or more, at once.

## Traps that were found on paper

| trap | answer |
|---|---|
| A pointer's publish fails, and repair spreads it later with an old date. A writer finds three copies, but a reader's cursor has passed that date. | The writer asks for three arrivals as close together as an acknowledgement's. |
| One id now lies in two topics. Two logs with one copy each have equal sums, and are not repaired. | A chapter's id is mixed into the sum. |
| A relay changes the chapter in a record's envelope, which the id does not cover. | The lock covers it. |
| The home's clock has passed a closing time, but the chapter's has not. | Only a chapter's own marks close it. Planners pass on what they have seen. |
| Any member writes ten thousand pointers, and each page needs as many reads. | Keepers take pointers only from the topic's own keepers. |

**What is left.** A lying keeper of the home can still write many pointers, and so make the topic slow or refuse its pages, as it can today with junk. Two keepers'
signatures on each pointer would stop that. But a reader cannot tell who was a keeper a month ago, and to ignore a true pointer is to hide a chapter.
