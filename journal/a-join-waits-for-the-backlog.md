# A join waits for what its node has yet to read

**Found by** a tester, a model, who attacked [the cursors of a join](a-join-takes-a-cursor.md).

**How it showed.** One who came back to a private room had all since their removal unread, and it notified. So did a backlog during which one joined. A retry that came during a first read did the same to all history after its time. That fix had caused the first, and the last one's notifications.

**Cause.** In a room that the node had, the mark went back to the last message that it had placed, though it might lack a key or be behind. In a first read, news kept the place of its time, and the mark went just before that.

**Fix.** Such a join is answered after a read to the room's end. Until then, what is dated before the join is history. In a first read, if any history stands after some news, all the news goes to the end of the room.

**Tests.** `join_counts_backlog_as_news`, also with `--other` and `--restart`, and `early_message_unreads_history`.

**Cost.** A round trip for each such join, and up to 8 s behind a backlog. If the read fails the join is still answered, and times decide until the node has caught up. News that goes to the end has another position than a partial page may have given it.

**Not chosen.** Counting all of that read as history needs no clock, but a greeting that answers the join would count as read.
