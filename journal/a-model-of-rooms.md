# A model of rooms

**The problem.** The storms of `promises.rs` passed while rooms lost acknowledged changes. Their network stored every publish that anybody had read, and they compared nodes only with each other, after minutes of calm.

**The test.** `rooms/tests/rooms/model.rs` keeps the roles, bans, links and messages that the documents give to each acknowledged call. A seed has 30 rounds of one call, or two that cross.
Half of the tries are set to lose a publish that some nodes still read. Right after each round all members' nodes are cut off, and a newcomer must see the model. So no later repair can hide a loss.
Then a node may restart, lose its rooms or get a clock that is up to 5 minutes wrong, and all must agree.

What crossed, what was given up, and what an `undo` does to others is taken from the newcomer. Nothing expires in it, no node is modified, and it has a stand-in for the gateway's timeline.

| it found | seed | fix |
|---|---|---|
| A message just before a leave was void. | 674 | [A leave waits](a-leave-waits-for-its-own-messages.md). |
| A failed leave that one node had read was void, so that node did not pass it on. It then ended the next grant. | 512 | Void removals are passed on too, up to 32 records of an author. See `unstored::a_void_leave_that_one_node_has_read_ends_no_later_grant`. |
| A retried leave repeated its old presence, which a failed publish had outranked. | 1919 | A join or a leave always signs a new one. |
| A removed member's node kept a failed change, and passed it on when he came back. | 108 | It passes sealed records on at once, under a key that counts for nothing else. |
| After a failed leave, upkeep said that the member was in. The leave then reached the backup, and he stayed listed in a room that he no longer had. | 206871 | Upkeep joins again, with a newer entry in the backup. That goes first: with the presence first, the seed still failed by a restart between the two. |

With the rules of 3d626c98, 33 of the 40 seeds that CI runs fail. Each row has a test of its own too.

Those seeds are of the code as it then was. Four other kinds of failure were the model's own. One who was removed and invited again stays invited when they drop the room.
A message that is void only for want of a grant shows again with a new one. An `undo` can bring a ban of its own target back (209871), and lifting such a ban restores a member.

It keeps clear of two things. Nodes can differ on a member's failed deletion until its retry, which a test in `unstored.rs` shows. A node that lacks the key to a failed change can open it, and pass it on, at any time before its restart.

Of the 10,200 fresh seeds from 300000, two then failed: [303046](a-key-reaches-one-who-is-back.md) and [305628](an-undo-opens-no-failed-link.md).
