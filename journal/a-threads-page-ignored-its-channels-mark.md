# A thread's unread page ignored its channel's mark (N97)

**Found by** a tester, a model.

**How it showed.** `messages` with `thread` and `unread` started at messages that were read.

**Cause.** It went by the room's mark, which stays before anything unread in any channel.

**Fix.** It goes by that of the thread's channel.

**Tests.** `thread_page_ignores_channels_mark`, `a_threads_unread_page_starts_at_its_channels_mark`.

**Cost.** One lookup.
