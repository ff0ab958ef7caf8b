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

## Measured

Real processes on one busy machine: `workloads/chapters.toml`, with 40 stores of 40 MB, 40 ms and 2% loss. Three copies of ten stores' worth do not fit on 30 stores.
One topic took 300 messages of 4 KiB a second, under two kills, two partitions and a wiped disk.

| | first run | second |
|---|---|---|
| acknowledged, outside the publisher's own outages | all 98,055 | all 98,054 |
| the network at the end | 85% full | 84% |
| publish p99 | 161 ms | 178 ms |
| delivery p99 in calm stretches of 10 s | 160 to 190 ms | 165 to 195 ms |

After the second, every store was restarted, and pages read backwards had every acknowledged message once. The first 85 s alone, with one kill:

| | stores of 20 GB, so no chapters | chapters | with samples (below) |
|---|---|---|---|
| publish p99 | 164 ms | 155 ms | 149 ms |
| page p99 | 792 ms | 841 ms | 716 ms |
| history's packets for each publish | 10.1 | 21.4 | 14.9 |

The first move delays a topic's streams once, by about 2 s, since each starts again from its cursor.

## Wrong guesses

- **That reading every part in full would do.** With messages of 64 KiB a page took 3.5 s, and one in fifteen ran out of time. And the home of the busiest topic would have sent a
  full page for every read, which is four times its budget of traffic. Parts are now sampled first.
- **That a page may end at a chapter's edge.** Its `older` cursor then began below its first message, and a late message fell between the two. It now begins at that message.
- **That a few parts are enough for an empty page.** With chapters of seconds, the latest page was often empty.

## What is left

- A lying keeper of the home can write so many pointers that the topic's pages and streams are refused. Two keepers' signatures on each would stop that.
  But a reader cannot tell who was a keeper a month ago, and to ignore a true pointer is to hide a chapter.
- A chapter takes three neighbours. With ten stores of each of two sizes, each with one place on the ring, both kinds filled to about 60% where the large ones lay together.
  Where they alternated, the small ones reached 94% and the large ones about 50%.
- A node whose clock is off by more than a lease writes at the home, and can fill it.

## A wall clock decided what a reader forgot

The outside check found one acknowledged message on three disks and in no page. It was sent while every clock was 40 days behind. Reading the code showed that a reader dropped a chapter once its *range* lay before the
horizon, although its keepers keep it for a retention of counted time. A reader now also waits for the closing time, which is by the arrival clock. A unit test fails without that. The run's logs were gone, so it is not proved that this was the cause.

## The finer rules

- A store weighs its topics while it runs. After a restart it knows only the heaviest of each segment, so another may take one more limit before it moves.
- A pointer's word that earlier chapters have closed counts only once two keepers of the home have passed that time without a recent step of the clock.

## The finer rules

**A closed chapter takes no publish.** Each request brings the chapter's terms, which its id vouches for. Without them, a keeper takes only a message that is under 2 s old, until it has read the contents.

A page reads the contents, the home group and each chapter that it touches, all at once, and merges them. So it costs three reads or more, and a node's first such page takes two more round trips.
If a chapter's keys show that the page goes on in the next, that is read while the records are still coming.

| what | rule |
|---|---|
| a store's limit for one topic or chapter | an eighth of the room that it has below 90%, between 1/2048 and 1/16 of `store.max_bytes` |
| the same, for a topic that takes much of [one operator's allowance](../docs/fairness.md#busy-topics) | an eighth of that allowance, or an hour of the topic if that is more |
| how long a chapter is used | the time in which it should reach its limit: at most 16 hours, and at least 4 s unless that would take a quarter of its keepers' room. A move takes about a second |
| when a topic goes back home | when a chapter has not had 1/256 of its limit by half time |
| chapters of one topic | 8,192 in a retention; past that it stays at home |

So a store that fills up sheds ever lighter topics. `ledgerpost_chapters_named_total` counts the pointers that a store has written.
A slow topic whose every message comes from another node stays mostly at home, since few of those nodes know the open chapter.
