# A client moves to the sibling that answers

**Problem.** Three clients, the page and the command line must leave a node that is killed, paused, cut off or wiped within 5 s, and must not leave one because their own line is slow.

| option | verdict |
|---|---|
| Try the next sibling after 2 s without an answer, and double that each round. | Only reasoned. On a slow line every call then fails over, and each move leaves a topic's publish unconfirmed. Every layer that retries needs its own count. |
| Ask for the list of siblings every five minutes. | It costs every client of a single node a request, and each command one more round trip. |
| Learn the list from a header of each answer. Probe the own node while anything waits, and the others once it has had 1 s. Move to the first that answers. | Chosen. Failures of calls only start that review, so the same rule serves all faults, and one small class holds it in each language. |

**What had to be remembered.** A client's user does not see the move, and may pass it things of the old node.

- A key that is sent again. The client keeps its last 10,000 keys with their node, so a room's send carries `failovers` and a topic's publish stays unconfirmed. The page saves that with each unsent message.
- A cursor of `updates`. We feared a silent gap, but each `rooms.db` shifts its numbers at random, so a node takes a foreign one for that of a lost file, and repeats all. `resume` only shortens that.
- A position. A node cannot tell a foreign one, so the client refuses a page by position until it has had one from the new node. A position that passes from one command to the next, across a move, is not caught.

**Cost.** A client that listens sends a probe every 1.5 s, if its node has siblings. For 100,000 users that is 67,000 requests a second, which was not measured, and is likely too many.
The node could instead end its connections when it is cut off, and leave only silence for the client to find.

**Measured.** In single runs on a busy machine, the TypeScript test of a move took 1.0 s with a kill, 2.9 s with a pause and 4.5 s with a cut, each with its set-up.
