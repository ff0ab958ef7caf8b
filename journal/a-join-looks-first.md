# A join looks at its room first

**Found by** a tester, a model (`greeting_at_a_join_does_not_notify`, `irc_join_after_a_cut_gives_old_lines`, `neighbours_send_makes_backlog_news`).

**How it showed.** All three were joins through a node that had the room for somebody else. A greeting that came before the join's answer did not notify, and from a slow clock counted as read.
After an outage, IRC gave a backlog as live lines. A neighbour's message made one unread.

**Cause.** The node read the room after the join, and parted history from news by times. The mark, the notifications and the cursors each did so in their own way.

**Fix.** Such a join first reads the room to its end, and has all of that placed. The timeline's number then is the one boundary for all three, since nobody can know of the join yet. A join that brings the node to a room [already took cursors first](../crates/rooms/src/driver/entrance.rs).
The old way remains where the node has the room only for removed members.

**Tests.** The three scripts, which failed before.

**Cost.** The read moves from after the join to before it. So that join now gets `503` while the messages cannot be read, or a backlog takes over 8 s.

**Wrong guess.** To set the boundary as the join is answered. The backup's stream can bring the join before its acknowledgement, and the greeting was then still lost.

## A backlog still notifies a new subscription

`backlog_notifies_a_new_webhook` adds a webhook while the node is cut off, so there is nothing to look at. After the heal, a message from before it and one from a slow clock since look the same.
A floor by time would lose the second kind, and a refusal would end what works today. Too many notifications are the lesser harm, so the case stays open.
