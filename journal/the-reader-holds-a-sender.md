# The reading node holds a sender until it has proof

**This was built in 87e54de4, and taken back in 732ef979.** The last section says why, and the rest describes that first try. [The second](a-cursor-names-what-it-has-passed.md) stands.

**Problem.** Order rested on three waits that ended when their time was up: 2 s at a root, 5 s in a stream over chapters, and one sweep. A message named its sender's last only if the origin foresaw trouble.
Eight tests and scripts showed swaps, and two of them came from the waits themselves, which held whole queues.

**Design.** Each message names its sender's last. `order/` holds that sender alone until the predecessor has gone, or a read shows that it is not to come. The root's wait, the sweeps for stragglers, the wait across chapters and the note of senders at a stop are deleted.

| question | choice | what was wrong with the other |
|---|---|---|
| Which envelope? | The byte 4, with a span in place of the time | 0.4.0 parses no new kind. Given a real key, its streams over chapters would wait in vain for failed tries. |
| What lies before the stream? | The origin says how long ago its last was acknowledged | Keys fail beside a fast clock. A read for each sender costs every new stream. |
| When is a predecessor absent? | After a read that began once it must have been answered | A toy model overtook some when it read at once. |
| Is `CatchUp` such a read? | No, so there is `Sweep` | It answers from memory within a second of a message. |
| And in a backlog? | A page from the stream's cursor | A sweep ends only with the backlog. |
| False names? | A read every 2 s for a stream, after 24 | Nothing authenticates them past the keepers. |

**Wrong guesses**, each found by trials with `--chatty` (24 to 40 seeds, with clocks, kills, pauses and partitions):

- *Give in the order of the names.* A clock that was set back puts a small key behind a large one. With equal stamps and repeats counted, 23 of 24 seeds failed, and then 8 with trees ranked by their least key. Lines in history's order left 1 to 3.
- *A failed predecessor costs 8 s once.* It cost that at every resume, so short-lived readers never got on. A stream now asks how long the message has been stored.
- *The earliest arrival gives that age.* A copy's is taken as 13 s earlier, and a keeper's clock may lag. It is the least of the keepers' own ages.
- *A stored predecessor is in the next read.* Not if one keeper alone has it.
- *A backlog comes in history's order.* Not from a cursor within a lap.
- *A long interruption must hold every sender.* A chapter out of reach then stopped its whole topic. The origin tells the age for a day instead.

**Cost.** 41 bytes on a message that follows its sender's last within a minute. In `slow_machines` a publish took 84.8 packets, where that test's constant is 83.2, and the delivery p99 was 366 ms. With a machine cut off it was 1.9 s.
Those are single runs on a tree with other changes, and the tree before was not measured beside them.

**What is left.** Of 96 usual seeds, three swapped a pair. So only trials with `--chatty` judge order as yet.

| seed | what happened |
|---|---|
| 70 | Both came as copies that were carried home from a chapter, which have no envelope. |
| 56 | A sweep did not bring an acknowledged retry to a stream that began between its tries. |
| 48 | A message went 4 s after it came, while its predecessor was under way. A step of the arrival clock may have made it look old, but that was not traced. |

A reader that leaves every 3 s, where pages over tiny chapters take 1 to 2 s, can stay behind one held message: a cursor within a lap lists the predecessor again, and only a sweep proves anything.
A stream of 0.4.0 over chapters that began at the very start of history waits 5 s in vain for the new names, once in 10 minutes. A restart no longer names a straggler for such readers.

## Why it was taken back

It did what it was for. On real processes under faults, three runs of 24,000 publishes before it had a few live swaps, and two runs with it had none. But it cost too much elsewhere:

| | without it | with it |
|---|---|---|
| repeats for each message of other nodes' senders, in a stream that resumes every 2 s (two runs) | under 0.01 | about 1.3 |
| repeats in `with_honest_keepers_a_resume_repeats_nothing`, in its first round of 100 | 0 | 50 |
| slow machines have caught up after a burst that ends at 15 s (one seed) | by 18 s | at 23.8 s |
| history packets a publish, with a machine cut off (one seed) | under 30 | 30.1 |
| a reader of 0.4.0 | as today | loses stragglers' names over its origin's restart |

Three tests of takers and non-signers failed with it too, perhaps only by their seeds. The hole of chatty seed 167 was a reader that was still paging at the deadline, after its cursor had stood behind a hold for 65 s.

The repeats and the readers that stay behind seem to have one cause: the cursor stays behind the held message, so all that passes it is given again at a resume. A next try should start there, for instance with a cursor that names its held messages and moves on.
It should also keep the envelope of a message that is carried home, and the note of stragglers at a stop for one more release.

A model that had not written it ran 11 real nodes with 24 senders, 27 readers, 2% loss and overlapping faults, some with wrong clocks and small chapters. The times are single runs, of a debug build against a release, on a busy machine.

| | with the hold, 5 runs | 0.4.0, 3 runs |
|---|---|---|
| swaps against history's order, in a run | 0 | 1,450 to 2,226, some of senders to whom no order is promised |
| lost; repeated within a stream | 0; 4, untraced | 0; 0 |
| delivery p99, in calm | 338 ms | 241 ms |
| the same, with two seeds of faults | 19.1 and 18.6 s | 11.1 and 16.2 s |
| the worst delay of a reader that reconnects | 56 and 41 s | 22 and 29 s |

So the hold does end the swaps, and is worth mending. By reading, `on_again` miscounts after a reordering, the limits on memory release all senders unproven, and a sender with a slow clock can pause the others for a second.

## The finer rules

A read counts once three keepers of each part have answered. No wait ends without proof, and after 3 s the stream says that it is interrupted.
A late predecessor is most likely on its way. So a node's live streams read at once only [now and then](../crates/mesh/src/order/proof.rs), and otherwise after 8 to 10 s. Once such reads take over a second, or 250 ms in a busy topic, the node makes ever fewer, down to one in 10 s.

Release 0.4.0 heeds a predecessor only across chapters, or as a *straggler*: a message that a spare took in a home's place. Its keepers drop the envelope of what they carry home, so beside them a late message with none waits for a read, if its topic has chapters. For its readers the origin still names those by their keys, and holds a connection's [first tries](../docs/api.md#stamps) back while earlier ones are under way.

Keepers take tries within 5 s for one, so the origin holds a retry back for that long. It also says that it is a retry, since the failed try may have come late. A cursor leaves a message out only if a keeper dates the try that it has passed, and no later one is listed.
