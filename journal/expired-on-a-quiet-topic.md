# A quiet topic's listener heard `expired` at each reconnect

**Found by** a tester of [the fixes to `expired`](expired-in-vain.md).

**How it showed.** A client resumed every few seconds with the last cursor that it was given. After a retention with no message, each resume said `expired`.

**Cause.** A resumed stream began by giving the client's own cursor back, and gave no other until a message came.

**Fix.** If the backlog's first page is complete and empty, that first cursor notes that its reader lacks nothing now. One that has expired is given back unchanged, since the notice comes after it and could be lost.

**Test.** `a_listener_that_keeps_resuming_on_a_quiet_topic_never_hears_expired`.

**Cost.** None.

**What is left.** A stream that stays open and quiet for a whole retention still hears it when it resumes (`nor_does_one_whose_stream_was_open_and_quiet_for_a_retention`), and then at each resume until a message comes.
So does a client that ignores the first cursor of a resumed stream, as the Rust one does. No message is missed. The cure is a cursor with no message, now and then. That needs a new reply of the core, and a new frame that each WebSocket client asks for, and has not been tried.
