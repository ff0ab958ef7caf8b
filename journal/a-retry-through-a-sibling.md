# A retry through a sibling is one message

**This is the design of 0.5.0.** Its guessing of ids has given way to [one send is one message](one-send-is-one-message.md).

## The problem

A post is signed for its node, so that no other can keep it from expiring. A retry through a [sibling](siblings.md) therefore had another id, and was a second message.
The worst case is also the commonest: a paused node finds the first try in its socket after the retry was acknowledged.

## The options

| option | verdict |
|---|---|
| Siblings sign for one shared origin | It needs a credential that stores and rooms would know, and a revocation would no longer name a node. |
| The sibling always carries the first node's post, under the same id | The simplest, with no second post ever. But 0.4.0 skips a carried message, so it would lose one that was acknowledged. Take this once 0.4.0 is gone. |
| A trailer has a hash of the key, and readers fold | Nodes that fold by arrival differ on the id, and 0.4.0 shows both until a deletion. It also turned out that the salt is such a hash already. |
| The sibling deletes the earlier tries, and then posts | Two siblings can each delete the other's, or one can die in between. |
| It reads, and answers with a try that it finds. Otherwise it posts, and then deletes the earlier ones | Chosen. |

Any sibling has the account's key, and so can compute each try's id. The client only counts its failovers, which go into the salt. Tries rank by that count and then by node, and one is deleted only once a higher is stored.
The paused node's try is thus deleted before it is sent, for readers of both releases. A try that was only read may lie on one store, so the sibling publishes it again, with its author's leave. 0.4.0 skips that copy, and has the first.

Two tries still meet if two tabs send at once, or a node dies between its post and its deletion. So each sibling watches its accounts' last ten minutes for salts that are neighbours.

## A deletion holds for both

The first version lost a deletion of the replaced try. A tester sent 12 messages through two real siblings at once, and deleted one of each message's two ids: all 12 deletions were acknowledged, and 4 messages stayed.

| option | verdict |
|---|---|
| Delete every id that a try could have | Up to 17 for each sibling and name, in each deletion. And a deleted post's text is erased, so a late deletion cannot compute them. |
| Find the other by its salt | Two texts under one key are two messages, with the same salt. |
| Take any deletion of the lower that the node has not made itself for a user's | A sibling's replacement looks the same, so both tries would go. |
| The replacement names its successor, and a user's deletion says that it is one | Chosen. Both are further ids in the record, which 0.4.0 takes for messages that it lacks. |

The first serves a deletion that comes after the replacement, however late. The second serves one that crosses it, while a sibling watches both.
An owner's replacements count as a moderator's deletions, so only another author's show that a moderator has acted.

## One presence

Each sibling would have renewed a presence of its own. Now the latest stands for all, and another node takes it over at 0.6 of the retention. Two things followed. A sibling without a presence must still have its credential renewed.
And upkeep must not undo a leave through a sibling, so it counts a version up by one, where a leave takes the time.

## What each rule gains

`rooms/tests/rooms/siblings.rs` passes 1,500 seeds of stalls, restarts and lost publishes. With one rule taken out:

| rule | without it |
|---|---|
| delete the earlier tries, though none was found | a late first try is shown for a while |
| post before deleting | a message is lost at seed 1 |
| publish again what was only read | an acknowledged message is lost with its one store |
| watch for twins | a message is doubled at seed 1 |
| after a start, watch the kept messages too | the same at seed 38 |
| share a presence | an account has several |
| renew siblings' credentials | a newcomer does not see a sibling's message |
| heed a sibling's leave, with no presence of one's own | the leave is undone at seed 0 |
| upkeep counts the version up by one | the same at seed 20 |

I had thought that three siblings would not all restart within a try's life. At seed 38 they did.

## Notifications, marks and cursors

A leader with a lease would need heartbeats in a topic for good, and followers would need to know how far it had got. So each sibling keeps its own cursor, and publishes a note of what it has sent. Each waits 10 s longer for such a note than the one before.
That costs no publish while nothing is sent.

Read marks go in the same notes. In the account's backup they would have been thousands of messages, which every start reads. A mark that covers a mention is told at once, or the first sibling would push what was read on the second.

A cursor of `updates` is one node's. `resume` is a time, two minutes back, which the next node turns into a cursor of its own. To carry the network's cursor of each room would be exact, but would make that node read each again.

## What is left

A publish to a topic is not repeated on a sibling. Its id is the hash of a record that has its node, and topics have no deletions.
Edits, reactions and replies of a replaced try do not carry over.
