# Five wrong answers in rooms and among siblings

Three had been left for their cost, and the rule is that right answers come first. A model that checked from outside found the last two. Costs are reckoned, and none was measured.

## A send just after a leave through a sibling

It went by a read of the room's changes that was up to 5 s old, and so was acknowledged and void. [An earlier attempt](a-second-look-at-known-losses.md#a-send-just-after-a-leave) had every private send wait for a new read.
**Only a node with siblings does so now.** Its sends share each read, so a busy private room costs it one read at a time, and each send waits for one or two. A quiet room needed that read anyway.

| on paper | why not |
|---|---|
| Read beside the publish, and refuse afterwards | It saves that wait. But the void message must then be deleted by somebody who has left. |
| A leave gives notice, and waits 5 s before it lists the messages | It costs sends nothing. But the notice of a leave that dies must lapse, and a slow leave then races that timer. |

A send that is made *during* the leave can still be void, as beside any removal.

## A send on its way as a private room moves

It lands in the old topic after readers have read that for the move. If that topic's stream is late, its sender's next message passes it.
Now **a node sends under a new key only once its sends under others are answered, and a reader reads the old topics again at each node's first message under a key.** That holds for the minute in which they stay open.

So a move costs each node up to one read for each other node that speaks in that minute, and new messages wait for it. Reads that overlap are shared.

| on paper | why not |
|---|---|
| The sender repeats the message in the new topic | A second copy outlives its edits. |
| The sender publishes a note that asks for the read | It cannot tell whether its send was stored before the move, except by two clocks. To be sure it would ask nearly as often. |

## A slow clock's message after a lost `rooms.db`

A join got a read mark only if its time would not do, and a rebuilt timeline then went by that time. **Each join gets a mark now.** The first version told of each, and so woke a waiting `updates` for nothing.
With that alone the test still failed, since marks reach `accounts.db` up to half a second later. So this one is saved at once. A join that brings a node to a room has no mark until the history has been read.

## A token from a sibling that is cut off

`add_device` waited 2 s for the network, and then answered anyway, with a token that the other siblings refused. So did new users, hooks, links, imports and subscriptions.
**All now wait up to 6 s, and then get `503`.** A token that was not given out ends, so that the retry finds its name free. A sign-up whose tries are not numbered still gets its token, since it could not ask again.

## Nodes that fold different messages

A fold went by the time of the publish. For a retry, the sender's node has the first try's time there, and the others the retry's, so a timeout that ended in between split them.
**It now goes by the first try's time,** which every copy carries. A modified node can name any, so it counts only up to a day before the publish. Such a node gains two days where it gained one, and a retry after more than a day can still be folded only on its own node.
