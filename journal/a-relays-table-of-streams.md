# Two members could use up a relay's streams

**Found in** the documents of 4ed7657, which admitted it, by that release's outside check.

A member may take 1,048,576 streams, and a node had 1,310,720 channels for everybody. So two members had all others refused, the node's own users too.

**Fix.** A full table has a reserve of 262,144. A neighbour gets a channel of it only while it takes fewer streams than 1/256 of what is left: 1,024 at first, and one for
nearly the two-thousandth. The node's users have a million more, which no neighbour can take. Below the old limit nothing has changed.

**Tests.** `streams/tests/room.rs`, with tables that are 256 times smaller. Two of them fail under the old rule.

**Cost.** Neighbours can make the table a fifth larger than before, and the node's users twice as large.

**Not fixed.** If the members' topics all have the same keepers, those run out of [feeds](feeds-without-end.md) at the same time, and no new stream of that group starts
(`two_members_whose_topics_have_the_same_keepers_leave_those_room_for_others`). The reserve does not help there: a witness sees only the root, and all three roots are heavy.
A root could stop early for its heavy neighbours, but a million honest subscriptions on two roots look the same. It would have to end a heavy neighbour's stream to make room for a light one's. That was not built.
