# A node could not restart without locking its users out

**How it showed.** 10,000 users with 20 topics each took 103 s to resume, and 86% of a bystander's publishes were refused. In a room of 3,000 resumed streams, 1,145 were ended at 10 messages a second.

**Cause.** Each resumed subscription had its own stream in the core for life, made its own read, and reserved 4 MiB of the memory that publishes need. A read that had waited 2 s got the next ones refused, and those came back as retries.

## Options

| option | why not |
|---|---|
| Start a fresh shared stream, read the backlog once, and join when the read ends. | A message that only the root had when the stream began is passed over by the stream, and a read of the other four lacks it. Only a second read 11 s later closes that. |
| Run each user's own stream beside the shared one for 13 s, and join if both gave the same. | It needs no knowledge of cursors, but the storm costs as much as before. |
| Let fresh subscribers share a stream that began at a user's cursor. | A cursor has no secret in it. One that is made up would hide messages from everybody. |
| Push the tail into each mailbox. | It is not paced: a slow client with many topics would be dropped for what it had left unread. |
| **Join only where the user's cursor covers one of the stream's.** | Chosen. |

These were weighed on paper. *Covers* means the same last key, and that a read from it starts no earlier at any keeper, in every chapter. A cursor that a user brought is matched only by the same cursor, unless it has nothing but marks.

A cursor does not tell all that a stream holds back as a repeat. So a tail serves nobody once its stream has given a message without moving a mark, has forgotten one that no second keeper listed, or has said `expired`.
Whoever changes streams keeps the ids of what came before, because a retry of any of those is news to the next stream.

Shared streams are never merged, since their listeners would need each other's memory of repeats. A topic gets one from a cursor if it has none, and another for each 16 cursors that fit none, up to 16.

**Wrong guess.** That a stream should move to a shared one as soon as its backlog ends. For a lone reader that is one more read and saves nothing, so it starts one only at its first live message.

**A fault of the first version.** When a shared read was incomplete, each who had waited started the next in turn: with two keepers down, 20 readers took up to 9.7 s against 2.2 s. Now nobody waits twice.
That still left two reads in a row, of up to 8 s each, and the outside check saw answers after 10 to 16 s. One whose shared read was incomplete is now answered as that ends, with the cursor that it brought.
Answering every resume after 9 s would have been simpler, but in a storm `subscribed` would then no longer mean that the backlog has begun.

## Measured

Seven nodes and a Python client on one machine, which was busy with builds. Single runs. Five users share each topic, and all share one more.

| | cores | resumed | fresh, for comparison |
|---|---|---|---|
| 3,000 users with 20 topics | 3 | 10.2 s, no subscribe refused | 12.9 s |
| 10,000 users, so 38,001 topics | 3 | 32.1 s, 10 refused | 21.6 s |
| the same | 8 | 21.5 s, none refused | 12.8 s |

No publish of the bystander was refused in any. The room of 3,000 resumed streams got every message. The queue and the sharing were not measured apart.

With 3,000 users on three cores, old and new in turn:

| | seconds | subscribes refused | a bystander's publishes refused |
|---|---|---|---|
| 04958a8 | 45.3, 54.0, 46.8 | over 400,000 each | 25%, 14%, 19% |
| new | 6.4, 5.4, 8.0 | none | 0%, 0%, 5% |

In seven more runs, of 7.5 to 9.1 s, two had one publish refused and one had 40 subscribes. The publishes were refused by the core, as `Backlogged`, and not for memory.
Fewer backlogs at once might end that, but on a long line 64 are few already. The number should follow the core's strain. That was not built.

**The target of 10 s is missed.** The node's core thread is then busy throughout, and over half of its samples check signatures, most likely of the reports with which each topic's stream starts. Fresh subscriptions pay those too.
The gateway takes 21% of the node's time, and the client 14 s of its one thread. So the next step is to check those signatures in batches or on other cores.

## What is left

A shared stream may have given a failed publish that one keeper had, and then have read history, which clears its note of that. One who joins with a cursor that never read that keeper does not get the message if a retry then succeeds. A fresh subscriber of a shared stream has always had that gap.

Users of a quiet topic who each hold the cursor of their own page share a read only if theirs is no older than the first to come.

## The skipped retry, tested

That gap was known only from reading. It is real, and still open.

On real nodes (five stores and three relays, one run), three stores were cut off, and a keyed publish to each of 20 topics got `503`. One relay's open streams showed all 20. Subscribers came 4 s after the heal, and then every retry was acknowledged through another relay.

| a fresh subscriber | retries heard within 20 s |
|---|---|
| of the relay whose streams had shown the first tries | 0 of 20, though each heard the next message |
| of a relay that had no stream | 20 of 20 |

The gateway's tests now have it, expected to fail, for a fresh and a resumed subscriber, and a lone one as the control. The fake core had dropped every retry, so it needed a memory for each stream, and copies that no read finds.
Its cursors carry no note of such a copy, so it starts from where a read has cleared that. The resumed case was not run on real nodes.

**Cause.** The core's stream drops the retry as a repeat, so the gateway never hears of it. What is a repeat differs for each listener, and the stream has one memory for all.

| option, on paper | why not |
|---|---|
| Deliver it when this node acknowledges the retry. | The sender may use any node, as it did above. |
| Never share a stream that has given a message within 10 minutes. | That is every busy topic. |
| Let the core pass on a retry, marked with when the stream first gave it, for the listeners who came since. | This removes the cause. It changes the core's events and the tail, and was not built. |

It [has been since](a-retry-for-late-joiners.md).

## The odd refusal, traced

`workloads/community.toml` replaced the Python client, which had itself taken 14 s. With it the unchanged node resumed 10,000 users in 6.8 s on eight cores, of another machine than the one above.
With everything on three busy cores, 4 of a bystander's 93 publishes were refused, and in a second run 17 of 130.

**Wrong guesses.** That the gate refused them: a lone publish always passes it. That the 38,000 `Resume` commands, which all went to the core at once, stood in front of them. Each now waits for its read's turn, but one run in three still refused.

**Cause.** A print of every standing queue showed none of commands, and up to 1.3 s on the links, in the storm of fresh subscriptions. A publish bears 400 ms there. Reads took turns, but 1,024 streams could start at once.
That run's resumed storm reached only 205 ms and refused nothing, so for resumes the cause is inferred.

| option | |
|---|---|
| Fewer reads while they are slow. | On paper. A read asks any four keepers and goes round a slow link, on which starts still pile up. |
| Fewer starts under strain. | On paper. A node's own unread queue is no strain, and the first thousand would have gone already. |
| 128 starts, and more only while others wait. | The line is empty half the time, so the limit never grew: 25.9 s on eight cores, with no thread half busy. |
| 128 starts, and more while they take under 200 ms. Reads wait while starts do. | Built, and taken out again. |

A start first kept its place for 2 s. Beside late keepers, 57 of 200 streams then missed their deadline in a test, so it keeps it for 400 ms.

| three busy cores, resumed | subscriptions refused | a bystander's publishes refused | seconds |
|---|---|---|---|
| before | 0, 0, 146 | none, now that the gate's floor is a rate | 21.8, 18.7, 21.9 |
| `Resume` at its turn, in turn with those | 0, 30, 59 | 0, 0, 3 | 17.2, 23.3, 19.0 |
| and the first limit on starts, later | none in four | none | 19 to 33 |
| and the last, later still and beside another network | none in two | none | 31, 24 |

| eight cores, in turn | seconds, resumed | the bystander's slowest in ms: fresh; resumed | delivery p99 just after, ms |
|---|---|---|---|
| before | 6.9, 13.8, 9.1 | 344, 663, 627; 220, 133, 119 | 1,407, 172, 98 |
| after | 7.9, 9.6, 10.6 | 232, 275, 215; 134, 206, 81 | 429, 149, 148 |

So it is no faster. The refusals were rare, and six clean runs do not prove them gone.

**Why it is out again.** The outside check paused three keepers of ten stores and subscribed to 3,000 topics. Stuck starts held the places, and a fifth of the subscriptions to sound keepers were refused, against none before.
With no fault, 3,000 starts at 40 ms took 4.6 s against 1.0. That is worse than what it mended, so **the odd refusal stays**. Two more runs on three cores refused 2 of 162 and 8 of 141 publishes. The branch `paced-starts` has the code.
A start's time cannot tell a queue from distance or death. The limit should be for each link, and follow the standing queue that the transport already reports.

**The limit.** The core thread is fully busy, at about 190 µs a topic for one read and one start, and the stores spend about 500 µs. That makes 7.4 s for these topics. A start checks at least three keepers' signatures,
and each keeper makes one, so a report that covers many topics at once is what would lower it.

**Left.** One run of 3,000 users, beside another network on the same cores, had 25 of 60,000 resumes refused. And a fresh subscription must be answered in 8 s, so a crowd that takes longer to start is refused and retries.
