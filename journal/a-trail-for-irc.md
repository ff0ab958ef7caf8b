# `AFTER` and `LATEST` guessed what a client had seen

**The problem.** An IRC client names its last message, and is owed whatever it had not been shown by then. The keepers were asked when that message arrived, and rules guessed how far a stream may have lagged: 1 s, 5 s, 15 s over chapters, and more for hold-ups that the node remembered.
Each rule mended one case, and three tests still failed. The keepers hold the same whether a stream lagged or not, so no rule of theirs can tell.

**The fact to store.** The node knows. Each channel has a trail of entries: its stream's cursor, and the greatest key shown by then. A message above that key was shown later, so its reader had all behind the cursor.

| choice | why |
|---|---|
| An entry for each message, thinned later, and not one every 15 s. | With one every 15 s, each answer repeats up to 15 s. The tests on real nodes ask for no repeat at all. |
| Thinning by the distance to the next departure, and not by age. | A client that left a week ago names what it saw just before it left. By age, a busy channel would repeat days. |
| One trail for a channel, and not for each user. | It is written once for each message, whatever the crowd. One user's echo or answer raises the greatest key for all, which costs the others repeats only. |
| History raises the greatest key, back to when it was asked for. | An answer can overtake the stream just as an echo does. |
| A stay counts only for messages stamped after its start. | After a crash the trail lacks what was last shown, and a user may come from another node. |
| One file for a channel, not synced, with a hash. | An older file is as true. A lost one costs a warning. |

These were weighed on paper.

**Cost.** One who saw the named message through another node, or was not joined, used to get a guess at the late messages, which was mostly right. They now get `LATE_MESSAGES`, unless no other message is as old.

**Wrong guess.** That the fake core of the gateway's tests would do as it was. Its cursors held a count where real ones hold the greatest key, so a user who had just joined seemed to have been there all along.

**What went.** The anchors of pages and of chapters, the notes of hold-ups, and two flags of the cursor that no user was ever given. Their tests now join first. Those that could only ask for a warning beside cut-off keepers now get the message.
While stores lose power, a first answer over chapters repeated messages from up to 17 s before, and at times over 200 of them: what any resume from that cursor gets. The guess had been 15 s at most, which the old rule gave every time.

**Repeats.** Under load, 8 of 60 runs of a test with no fault gave messages that the channel had shown as late ones. The cause was not traced. The trail's entries name what was shown, so an answer now leaves those out.

## The fast message seen elsewhere, tested

A user may see a message from a fast clock through another node, and join here before its time has come. The trail then takes it as shown after the join.
That gap was known only from reading. It is real. In the test, over the fake core, a user sees the message through one node, joins another, and names it to `AFTER`. An older message that they lack had reached the second node before the join.

| the named message reaches that node's stream | the older message |
|---|---|
| before the join | is not skipped silently |
| after the join, and before the query | is skipped with no warning |
| after the query | is skipped with no warning |

The last is wider than was thought: the channel need never have shown the message, since an open stay takes every key above its start for its own.

**Cause.** A stamp is the trail's only sign of whether a message was seen before the join, and a fast clock makes that false. In the second case the node sees exactly what it would of a user who first saw the message here, and is owed nothing older.

| option, on paper | why not |
|---|---|
| Start each stay 10 s after the join. | All who name a message of their first 10 s would get a warning in place of their late messages, with right clocks too. A faster clock still gets through. |
| Count an open stay only up to the greatest key shown. | It mends the last case alone, and only until the message comes. A client that names a time with no message, or whose channel lags, would lose its cursor. |
| Doubt whatever comes in a stay's first minute, and give the late messages as well as the warning. | It needs no clock, and so closes the gap. But every client that joins and names a message soon after is warned in vain. |
| Doubt only what is met before its own time in that minute. | Chosen at first. With right clocks nobody is warned, and the trail's late messages are given either way. |

Both tests pass with that. A message that lags by more than its clock is fast still gets through, if the join falls between its sending and its stamp.
The node then sees exactly what it would of a right clock, so only the third option mends that.

## Closing it

The wrong guess was that the message must tell the two cases apart. The client does. One that goes on from a message *before* its stay has said where it stood, so
it saw nothing later elsewhere. Clients that keep history do just that as they join. Only a stay without such a question is in doubt.

| option | result |
|---|---|
| Doubt all of a stay's first minute. | On paper: the test whose client joins anew for each question would be warned in vain. A stream that is held up for over a minute still gets through. |
| Go by the stay before. | On paper: one who was away for a week gets the week again, and a newcomer has no such stay. |
| **Doubt what is stamped up to 15 minutes into a stay, until the user has gone on from before it.** | Chosen. Keepers take no stamp that is further ahead, so neither lag nor a clock gets through. |

The minute and the look at the clock for each delivery went. The test that was expected to fail passes.

That alone failed three tests on real nodes, for two reasons:

- A real cursor never says that its channel was empty, as the fake core's does, so everybody's first stay was in doubt. The warning now needs a message from before the stay.
  It is also spared one who has gone on from their own echo, or has had the whole history in one answer. Sparing only the question that named the echo failed again, at the next.
- `LATEST` was never answered when it was in doubt, and its connection then took no more commands. Its scan for late messages began only in a plan of two scans, and the warning
  makes three. That bug came with the first doubt, whose tests asked only `AFTER`.

**Cost.** One who joins a channel that has messages, does not catch up, and then names a message of their first 15 minutes is warned in vain. They still get their late messages.
The trail is a user's and not a device's, as before: a device that comes from another node is taken to have what the user's other devices were shown here.
