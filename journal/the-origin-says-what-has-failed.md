# The origin says what has failed, and reads for order have a budget

**Problem.** Among 40,000 nodes 0.29% of publishes failed, and the delivery p99 was 9.2 s. [The guess](where-the-time-goes.md) was that a failed publish holds its sender's later messages for 10 s.
On 240 real processes the core's own reads also fed themselves: one late delivery made all of a topic's subscribers read, at the keepers that were late already.

**The promise** covers a message that leaves while its predecessor is under way. So that one must wait for the outcome, and only the wait after it can go.

## The waits

Weighted by deliveries, a sender of the main job sends 0.27 messages a second to one topic. Failures of 0.29% that each hold it for 9 s then touch 0.7% of deliveries, and few of those for the whole time. That assumes that failures are spread evenly.

Each row is one seed of `harborline.toml` on eight slow machines in the simulator, with no adversaries.

| delivery p99 | no hold | the hold as it was | now |
|---|---|---|---|
| 160 nodes, hosts take 15 to 56% | 1,803 ms | 1,803 ms | |
| a heavier load, 0.1% refused | 4,539 ms | 4,539 ms | |
| 30 hot topics | 1,392 ms | 1,533 ms | |
| overloaded, a tenth cut off, 2% refused | 17.6 s | 19.8 s | 18.8 s |
| 80 fast nodes, 0.3% of publishes made to fail, half after 0.6 s and half after 8 s |  | 294 ms |  |
| the same with 4.5% |  | 4,708 ms | 3,323 ms |

From these I took the hold for harmless below some percent of failures. **That was wrong, and the simulator hid it.** On real processes the hold's sweeps began at 220 a second among 240 nodes, and made ten times the users' read packets.
Three calm runs of three collapsed, with 86 to 95% acknowledged and a delivery p99 of 28 to 58 s, where 0.4.0 had 100% and 0.4 to 1.6 s. Each stream had a budget of its own, and I guessed that late predecessors used it.

## Options

| option | verdict |
|---|---|
| The origin publishes a failed predecessor again | It adds work just where work is shed. Not built. |
| Each message carries its open predecessors | Bytes grow with the square of a burst. Not built. |
| The origin publishes a note that one has failed | Release 0.4.0 would show it, or take it for a forgery. Not built. |
| A stream's own marks prove that the deadline has passed | It costs no read, but witnesses report every 10 s, and chapters have no common mark. Not built. |
| **A later message says what the held one follows instead** | It fits the envelope, as the exclusive or of two names. A reader that tries it on the wrong message gets a name that it does not know. |
| **A message says how long its predecessors have been under way** | The reader waits only for the rest of their 8 s. |
| **A node's live streams share a budget for reading at once** | Past it, or under strain, each waits 8 to 10 s, and then only sweeps. A look or a probe fetches whole pages from every keeper, and passes no queue. |
| **Those sweeps have a budget too, which a quick one refills** | Without it, a node whose 25 streams are all 8 s late still reads once a second. The price: while reads stay slow, messages behind failed publishes in many topics wait for minutes. |

| with 4.5% failing | reads for order | deliveries held over 1 s | p99 |
|---|---|---|---|
| before | 331 | 881 | 4,708 ms |
| with the first three | 146 | 602 | 3,323 ms |

With the overload and the cut, reads for order fell from 524 to 297. History took 23.5 packets a publish before, 22.3 now, and 22.1 with no hold.

**Minutes.** A hold lasts until one read succeeds, and one sweep settles all. But a sweep counts only if it ends within 8 s, and the next was asked for at once, which could keep a long one from ending. A slow one is now followed by a pause of 8 s.

## Restarts were the cause

With those budgets, real runs still collapsed, at 206 sweeps a second. Every traced one was for the first message of a node that had just started: the sybils, with a new key every 2 s. The simulator's nodes know when they are new, and real ones did not.
A sweep of under a second was refunded, so the load grew until they took a second.

| change | why |
|---|---|
| In a topic with two messages in 30 s, only a sweep of under 200 ms is refunded | A crowd's reads then stop while its keepers are still quick. Quiet topics keep the second, or a far node would need minutes after a neighbour's restart. |
| A live message proves an unnamed predecessor 30 s after the restart | A message that comes so late was trusted already. Named ones still need a read, since deliveries have been a minute late. |
| A node that has just made its key names no unknown predecessor | It knows. This takes the cause out of the lab's calm runs too, so they no longer try the other two. |

**The first budget starved.** A model's outside record of 9 real nodes with 40 topics had a delivery p99 of 37 to 84 s after faults, against 10 to 23 s before it. Reads that failed in the fault had emptied it, and each of over 200 ms then cost 20 s.
The refund is now graded, breaks even at 250 ms, and a quicker read pays for up to one more. At 400 ms, the test of restarts made 318 requests where it allows 200. The floor is one in 10 s. In one run each of a debug build, the last calm's p99 then fell from 4.5 to 1.1 s, against 0.3 s with no budget.
Just after faults it is still worse than with none: 14 s against 1.9 after kills, 38 against 23 after pauses, and 32 against 12 in an upgrade. The 240 processes were not run on this.
With the first budget and changes to links, they had 100% acknowledged and a delivery p99 of 516 and 492 ms in calm, and 20 and 36 s with faults.

**Left.** Past the budget, a restarted node's messages in busy topics wait for up to 30 s, and their streams say that they are interrupted. Anybody who keeps restarting can cause that notice. An origin that saved how long it had been down could spare most of it.

## A swap behind a clock that was set back

One age stands for a line's earlier stamps. In chatty seed 178 of a branch, a line ran into messages from before a step back of 30 s, and their age proved one that a lap had met without its predecessor. A lap now proves only those that the dated one follows by name.

## A swap during an upgrade

A keeper of 0.4.0 takes a message's envelope off when it carries it home from a closed chapter, as it may once two of its fellows have died. The message then follows nothing, and passes what a stream has yet to read in that chapter.
That fits [both sightings](promise-verdicts-on-the-core-of-0.5.0.md#the-open-swap), whose records are gone, and a test shows it. Over chapters, a message with no envelope that is 4 s old now follows an unknown one, while any store runs that release. Without that condition, one dead chapter held up every new sender.

My first guess was a read of two keepers, which passes messages over until four answer. That needs a message which is over five minutes old, or a backlog, and is still open by reading.

## Readers that leave with their first page

A resumed stream does not know what the last one gave, so each sender's first message waits for a read. Seed 59 has pages of 3 s, laps that a liar breaks, and readers that leave a second after they are answered.

| change | result |
|---|---|
| A predecessor that is the cursor's own last message counts as given | Kept. One sender then needs no read. Envelopes name a message by both halves of its id, since a cursor just before it shares the first. Seed 59 stuck at another message. |
| What a cursor has passed was settled before the read that finds it | Kept. It goes in the first page, with no look for its age. Seed 59 still failed. |
| A slow stream within a lap gives those senders' earlier messages again | Seed 59 still failed, in another topic. The commit before "Give no earlier messages again" has it. |
| An empty page's cursor names all that is held | Not built. No client gets that cursor, so only the trials would gain. |

The next thing to try is that keepers say up to which key a page's messages are over 8 s old. History's order then proves those with no further read, unless the lap is broken.

**The slow reader of small pages is not the hold's.** Chatty seed 181 passed by chance after these changes, and 171 then failed in the same way. Its cursors name nothing. They lie within a lap behind a fast clock, and each page of about 20 messages takes 1 to 2 s.
By reading, each lists and locates up to 2,048 keys, and forgets all that lie past its last message.

## Repeats after a keeper fails

A keeper with no mark lists a cursor's own message, which might be a retry. It is now left out if another keeper vouches for it, and it had come before the cursor's marks as no retry.
The same for a message that only a dead root had listed would lose the retries of 0.4.0, which are not marked. So that repeat stays.

## Fresh seeds

At dac8eccb, seeds 52002507, 53004643, 53007635 and 53005115 passed, perhaps only since they have moved. Of 76 fresh ones, 77100005 failed: a reader began 0.75 s before a retry, and never got it.
Its origin had lost its disk 5.7 s earlier, and so did not mark the retry. That fits the known miss within a stream's first second. Marking every `Command::Retry` is the first thing to try. The seed is now a test that is expected to fail.
