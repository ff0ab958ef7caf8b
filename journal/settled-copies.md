# Settled copies

**Problem.** Repair dates a late copy back, so that refilling a disk makes no old message new. That is right only if readers have met the message, and keepers guessed that from who lacked it.
[Each guess](a-failed-publish-that-appears.md) left a case in which a failed publish was in history and on no stream. For three, every disk was just as after an acknowledged message, so no rule could pass them.
The same blindness let [a taker](takers-through-repair.md) pay for one copy and get three.

**Decision.** Store the fact. A keeper learns within seconds whether three hold each new arrival at close times, and remembers that as a watermark with exceptions (`replica/src/settling`).
The mark rides on the save that the clock makes each minute, so it costs no sync. Whatever a keeper is unsure of counts as unsettled.

## How keepers tell one another

Bytes that a store sends in a second, in the crate's harness (`agreement_costs_little_at_any_rate`):

| | at rest | 3 stores, 3,000 publishes/s | 12 stores, 2,000/s, 2% astray |
|---|---|---|---|
| the test's limit | 1,000 | 1,000 | 10,000 |
| before ([an earlier figure](quiet-stores.md)) | 91 | | 1,250 |
| each arrival by name, at 57 bytes (worked out; the test failed) | | 171,000 | 28,000 |
| **digests of runs of 1,024, then of 8, then names** | 101 | 499 | 5,107 |

**Wrong guess: that a budget in packets was the only one.** Names were built first, and fit it. The existing test of bytes failed, and was not changed.

**Rejected on paper: lists without answers.** Each pair would send two, and a keeper would have to remember names that it does not hold yet. A list and its answer tell both sides, so the store with the lower id
goes first and the other mostly never does. Neither reads its log for that, since neither can have settled the copy without the other.

**Rejected on paper: comparing the log's own digests.** They say nothing of arrivals, and a sender can choose their sums.

A copy goes along with a list once it is 3 s old, and calls for one at 11 s. A younger one may still be on its way, and "I lack it" would then be lateness that adds work.

## Where the code departs from the model

`models/settled-copies.rs` has each as a switch. In 100,000 schedules for each of four kinds of fault, none by itself loses or misses an acknowledged message. Nor do all together in 4 million.

| departure | why | failed publishes that a forging liar keeps from a cursor, of 100,000 (the design: 156) |
|---|---|---|
| a settled copy does not arrive again at a fellow's word | or one liar could have any message repeated | 156 |
| a copy spreads only if no three can be close, whatever the silent hold | or each death would repeat the last 10 s | 157 |
| two marks that are no later settle a copy as it is | or each restart would write its last minute again | 158 |
| three close sources count as a mark | a newcomer would take the last 10 s for new | 156 |
| a restart forgets marks | no sync | 156 |
| only a store that knows of a loss looks at the holders' dates | it must list all that it passes over | all six: 165 |

## A false date from a liar

The model showed it, and a script confirmed it (`a_cursor_gets_a_message_that_a_home_copied_under_a_false_date…`). A home that was cut off copies an acknowledged message from the liar, dated a minute early.
A spare that had it loses its disk, sees three holders, and passes it over. A read that does without the last honest holder then misses it.

**Fix.** A store that has lost data counts no holder whose date is 10 s older than another's. **Cost.** Digests show no dates, so it lists the spans in which it is a spare: about 50 bytes for each message and holder.
**Left.** A store that is new to a span, or on an old disk that nobody has noticed, does not do that. Nor does one that has no room for all that it lacks.

## What it replaces

- A keeper's memory of when it was cut off, and its word on that for an hour.
- The spares' own lists of strays, which are now a flag in the common list, and the homes' queue of them, which is now that of the audits.
- [Dropping a stray that came late](strays-that-came-late.md), in order to compare everything.

Juries stay, and so does a home's memory of having held everything. Stores that [served apart](a-stream-at-a-meeting.md) have true marks for messages that the rest's readers never met.

## What went wrong on the way

- A stray could settle before every home had heard of it, and one home then lacked it for ten minutes. It now stays listed until all have been told.
- A copy that arrived again counted as copied. Its chapter's keepers then found nobody to whom it had been published, and carried it home. It now arrives again in the way that it came.
- A copy of a retry was dated by its source's first try, plus the time between the two arrivals. A copy that has arrived again is older than its arrival, so that came out 15 s early. It now goes by the retry's own age too.

## What it costs

At the target's load a store sends 0.42 notes of repair a second, where it sent 0.04 (`scenarios/chatter.rs`). That is 0.23 more for each publish. All of the replica's packets together are 0.6 a publish on the simulated slow machines.

Three nodes at 50,000 publishes a second (`throughput.toml`, eight quiet cores, disks in memory, three runs of each in turn). The first row is a few unrelated commits older.

| | publishes for a CPU-second | publish p99, ms | largest node, MB |
|---|---|---|---|
| before | 23,500 to 24,600 | 9 to 13 | 93 to 102 |
| as first built | 17,500 to 19,600 | 58 to 71 | 138 to 152 |
| **with fewer passes over the open copies, and a sort of times alone** | 20,800 to 21,800 | 25 to 27 | 109 to 119 |

**Wrong guess: that a table in memory would cost nothing beside a signature.** A busy store has 25,000 copies open, of 220 bytes each, and every pass over them holds its loop up.
Not tried: keeping a busy store's first round as plain runs, and making a table entry only for a copy whose run differs.

The same 200 trial seeds, full of partitions and lost disks, gave 73,700 repeats before and 83,700 after, for 145,000 messages.

- Copies of what came in the 13 s before a keeper died are new at any age, since only two can show them. If that keeper returns empty, or is voted out, those messages arrive once more.
- A reader that had the lone copy of a failed publish gets it again.
- Up to 15 MB of memory for open copies, 1.4 MB for their payers, and 50 KB of each save for exceptions.
- A small store that comes last is not inspected by its fellows, like one that is full.
