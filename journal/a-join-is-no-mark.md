# The time of a join counts only while no message contradicts it (N38)

**Found by** the tester *record*, a model. After a lost `rooms.db`, five unread messages that were dated before their reader's join counted as read.

**Cause.** The read position was the greater of the mark and the time of the join. In a new file those messages stood at their own times, below it.

**Fix.** A mark outranks the join. The first message that comes after a join and is dated before it writes one, and so does a retry of that kind in history.

**Test.** `a_slow_clocks_edit_is_news_and_its_message_stays_unread`, and the case `late_message_counts_as_read`.

**Cost.** `read` can fall once, from the time of the join to the last message before it.

**Wrong guess:** that every join should write a mark. That passed too, but it wrote `accounts.db` twice for each join, and an import then moved the mark past the account's own messages.

The fix first made a bug, which a new tester found: `rooms.db` kept a mark from before a leave, and a restart put it above the new join. Each join or leave now saves the marks again. The test is `a_restart_brings_back_no_mark_from_before_a_new_join`.
