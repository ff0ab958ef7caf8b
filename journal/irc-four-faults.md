# Old lines, a revoked nick, second devices and slow refusals

Each mend has a test that failed without it. Options were weighed on paper.

## History as live lines

`updates` gives what a node finds in its first read of a room, since a client with positions can place it. IRC has only the end of its window. It dropped what had been read, and sent the rest, with old edits and reactions.

Holding back a room until it is read would let one unreadable old topic stop its live messages. Filtering by time in IRC fails too: a reaction has no time there, and a late message would be dropped.
The engine knows which posts came as history, so it leaves out those from before the login. Apart from that, a connection sends no message that stands before its last, which also covers one that is shown again. Either way a notice points to the history.

## A revoked nick

Nicks came from a table of names that the engine refreshed twice a second, and the test had made a call to force that. The table now holds the users themselves, whose revocation shows at once. The test no longer makes that call.

## A second device

A [trail](a-trail-for-irc.md) was a user's, so a device from another node was taken to have what the first was shown. It is now a device's, known by its token and its `USER` name. Read marks stay the user's.

| option | why not |
|---|---|
| The node in the `msgid`. | Ids are the same on every node, as released, and a client may name a time. |
| Doubt a connection while another of its user is open. | That is every reconnect before the old connection times out. |
| The client's address. | A phone changes it at just the reconnects that matter. |

Two devices with one token and one username still look like one. `LATE_MESSAGES` still comes in vain to one who joins without catching up: the node sees just the same of a client
that brings a fast clock's message from elsewhere, and that one must be warned. Each has a test that is expected to fail.

## Slow refusals

The wrong guess was that IRC's sending one message at a time was the cause. Sending side by side would let a paste change its order, since positions go by arrival. The first test, in a public room, passed with no mend.
These are the times to each refusal before the change, in 40 s after a fault among three stores:

| room and fault | the first | each later one |
|---|---|---|
| public, with its node alone | 8 s | 1 ms at most |
| public, with one or two stores on its side | 8 s | 0.5 s at most |
| private: alone, beside one store, or with two paused | 8 s | 8 s |

A private send waited for a read of the log, which takes its whole deadline to fail. It is now refused at once if the room's stream is interrupted and the last read failed, and starts the next read. That holds for every protocol.
Either sign alone would refuse in vain: reads can work beside an interrupted stream, and a failure can be an hour old. The first two messages after a cut can still take 8 s each.

## History as live lines, on rejoining

Only history from before the login was left out, so one who rejoined while logged in got the messages of their absence as live lines. Now so is what was sent before the join, if it came with the first read or before the join's end.
Going by the time alone would keep a slow clock's new messages from a newcomer for minutes.
What is left: one who was removed from a private room can be back before the node has read the new key's topic. With 2,000 messages they then come live, which a test that is expected to fail shows. The engine would have to count that topic's first read as history.
