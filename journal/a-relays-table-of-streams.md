# Two members could use up a relay's streams

**Found in** the documents of 4ed7657, which admitted it, by that release's outside check.

A member may take 1,048,576 streams, and a node had 1,310,720 channels for everybody. So two members had all others refused, the node's own users too.

**Fix.** A full table has a reserve of 262,144. A neighbour gets a channel of it only while it takes fewer streams than 1/256 of what is left: 1,024 at first, and one for
nearly the two-thousandth. The node's users have a million more, which no neighbour can take. Below the old limit nothing has changed.

**Tests.** `streams/tests/room.rs`, with tables that are 256 times smaller. Two of them fail under the old rule.

**Cost.** Neighbours can make the table a fifth larger than before, and the node's users twice as large.

## Topics that all have the same keepers

Those ran out of [feeds](feeds-without-end.md) at the same time, and no new stream of that group started. The reserve did not help there: a witness sees only the root, and a root only the relay, and both are heavy.

**Fix.** The one node that knows who is light says so. After a refusal for room, it asks again with a *plea*, which each hop passes on for up to 1,024 streams of a neighbour. A witness keeps a reserve for pleas.

**Rejected: having a root stop early for heavy neighbours.** A million honest subscriptions on two roots look the same.

**Test.** `two_members_whose_topics_have_the_same_keepers_leave_those_room_for_others`, in which they plead too.

**Cost.** A byte in each `Subscribe`, and a keeper's table of feeds can be a fifth larger.

**What is left.** Some 64 members that each plead for all they may use up one root's reserve. A few more that share a relay, and each take under 1,024 streams, can use up that relay's pleas (`members_that_take_little_and_all_plead_through_one_relay_leave_it_a_plea`, expected to fail). Its other neighbours must then find another way.
