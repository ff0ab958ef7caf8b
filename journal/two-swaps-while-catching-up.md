# Two swaps while a node catches up

**Found by** a tester, a model, who attacked [the wait for an old topic](a-move-waits-for-the-old-topic.md).

**How it showed.** A node that started 65 s before its line showed the messages after a move before the earlier ones. On an old `rooms.db`, a user's new messages stood before their own earlier ones, which that fix had caused.

**Cause.** The old topic's minute ran from the start, while nothing could be read. A user's new message was placed ahead of all that waited.

**Fix.** The minute runs only once the room's present topic has been read. A new message takes its author's waiting ones along.

**Tests.** `offline_start_swaps_moved_room` and `a_send_during_a_backlog_takes_along_its_authors_waiting_messages_and_no_others`.

**Cost.** A send during a backlog looks through the messages that wait.

**What is left.** After lost writes, a send can still pass one of its author's that the node has yet to read again. To end that, a send would have to wait for the whole backlog.
`own_send_passes_own_backlog`, which failed 5 of 5 runs before the fix, has since shown a swap in one CI run on a busy machine. So it is open again. That this is its cause is from reading.
