# What a node has not read

Four wrong answers in rooms had one cause: the node took its own timeline for the whole truth. Each mend has a test that failed without it.
Options without numbers were dropped on paper.

## A message that the node lacks

`edit` and `react` got `404` on a node that was cut off. The outside check had found those two. Replies, `mark_read`, a `delete` by a short id and a partial page
around a message use the same look-ups, and so had the same fault.

| option | why not |
|---|---|
| `503` while the room's stream is interrupted | A quiet stream can be late with no sign, and a bot can be quicker than any stream. |
| a whole read before each such call | A round trip more for each reaction. |
| **a miss starts a whole read, and the call then begins again** | chosen. Only a miss pays. The read must begin after the call came, so a `404` covers all that was acknowledged. |

## The retry of a deletion

It got `404`, since the first try had hidden the message. Answering "done" would be wrong too: a publish that failed can reach the node's own stream
and still lie on one store. So the retry is published again.

## A cursor of a lost file

It got all from a minute before its own time, and so missed any message that came later than that. A retry keeps the time of its first try, so no margin is enough.
It now gets all since joining, and a client that would rather load pages takes a new cursor, as the chat page does.

The cursors that such a replay gives out are old too, and must not start it again. Each is the number of a row, so the node looks for that row.
A file shifts those numbers by up to a second, by the time of its making, or a replay that met a second loss would go on in the wrong file.

## A read mark in another order

Ada's message is held up, Bob reads a later one, and Ada's goes to the end, unread. A timeline that is read again goes by time, so hers stood before his mark and counted as read.

| option | why not |
|---|---|
| the id of each read message, with the account | Exact, but 4 MB for a million, and an import takes 1 MiB. |
| sums of ids over ever longer spans of time | One message that expires or is hidden spoils a sum, and days become unread again. |
| the network's cursors with each mark | Exact, but a mark can be at any message. Each row would need a cursor for each of the room's topics, and each account a read of its own after a loss. |
| **the last 32 that were read, and the time of the earliest unread one** | chosen: 150 bytes a room. The new timeline puts the mark before the first message that these do not cover. |

What was read after that message counts as unread again, which is the safe side.

One case remains: a message that had not reached the old node when the mark was saved, and is dated before all 32. No mark of a fixed size that is made of ids can cover
that, since any subset of the earlier messages may be the ones that had come. The network's cursors could, at the cost above. That was not built.

## People and invitations

A short account id and an invitation had the same false `404`, and IRC's `KICK` and `MODE -b` went by the members that the node knew. They now take the way of a missed message.
An invitation waits for a read of the inbox, and a short id for the logs of all the account's rooms. A slip of the finger can so cost 1,000 reads, so an account has at most eight such calls under way.
Accepting reads of the last 5 s would be cheaper, but a bot can be quicker than that.
