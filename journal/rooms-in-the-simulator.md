# The simulator runs the chat's engine

## The problem

`rooms` had a model of its own, but all that the engine adds had only real processes: positions, numbers, read marks and two databases. Those cases take 4 to 30 s each, have no seed, and
try one fault at one moment.

## The choice

A crate above `sim` and `chat`, so that the simulator still needs no SQLite. Each node with users gets the real `Engine`, whose files lie in memory.

- **A script is a future,** polled once in each step of 2 ms. So a scenario reads as its real-process twin did, and 14 were moved by changing a few names. They took about 150 s together.
- **Work takes no simulated time, so each look at the clock takes up to 20 or 400 µs.** Turns then end in the middle of a backlog, and an answer leaves only when its round is over.
- **A power cut** puts `rooms.db` back to its last sync. **A kill between commits** keeps a round's `accounts.db` and drops its `rooms.db`, its answers and its publishes.
- To replay, the timeline takes a seed, and searches and the copy of records run on the spot.

A trial is a minute of simulated time and takes about 2 s of one core in a test build. Its profile is flat: no function has 3%.

Not built: the engine as a `mesh::Machine` around the core. That would run on the simulator's threads, and the engine is not `Send`.

## What the seeds found

| seeds | fault | cause | change |
|---|---|---|---|
| 19 of 120 | After a lost `accounts.db`, positions changed and read marks were lost. So were the rooms' records, and then their copy. | The first poll closed every room without an account, before the users' log and the backups could bring them. | Such rooms and marks are kept until every account has read its backup. |
| 21 of 120 | `updates` repeated messages without `rebuilt`. | The file that knew of an earlier stay was lost while the account was out of the room. | What a room held before a join says `rebuilt`, if an earlier run may have told of it. |
| 4 of 520, of which one was traced | A client kept a deleted message. | An old file read it again, and a review hid it before it had a position. That gave no number. | It gets one. |
| 3 of the 6 swaps that were traced | A sender's messages were swapped in history. | Beside a fast clock they are 1 µs apart, and one whose position was taken moved past the next. | History is placed above the post before it. |
| 5 of 520 | A member got `403`. | An old `accounts.db` lacked her join after a removal. | `503` until her backup is read. |
| 2 of 1,000 | A private message came a minute late. | It was on its way as the room moved, and a node that started or joined just then read the old topic once and waited. | The latest old topics are followed at once, as they were after that minute. |
| 1 of 1,000 | A slow clock's message counted as read, after the first change. | The backup's earlier join took the kept mark, and its later join dropped it. | A saved mark names its join. |
| 1 of 60 | A sender's messages were swapped at a move. | The old topic's last read had begun before the move. | Only a later one counts. |

## Left

- A slow clock's message that is dated before a join counts as read if `rooms.db` is lost before it comes. A mark at every join would mend that, at a sync and a set of digests for each. It is a known issue.
- A send that is on its way as a private room moves goes to the old topic, and its sender's next to the new one. If the old stream is slow then, readers swap them. It is a known issue, and the rule leaves out private messages near a fault.
  A read of the old topic before each author's first message in the new one would mend it, and delay a busy room after every leave. That was not measured.

## Wrong guesses

- The first swaps came from the simulator: it did not save the times of topics, as a node does. Only the rest were real.
- I blamed the other swaps on the streams, and expected them to end once readers held a message for its predecessor. Three of 300 seeds still had one. The two that were traced crossed a move.
- The first change for the `403` asked the room whether she was back. A crash just after the join left the room not knowing either. The second left out the calls that wait in the room's queue, which one of 400 more seeds showed.
- The rule for positions forgot that a node reads a room again after a leave.
