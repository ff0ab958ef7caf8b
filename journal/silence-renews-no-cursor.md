# Silence alone makes no cursor newer

**Found by** a model that tested the core.

**How it showed.** A relay was paused for longer than the retention. A reader who resumed there as it woke got a cursor that never said `expired`, though five messages had.

**Cause.** To a shared stream's last cursor the gateway added all the time since, as time in which its reader had lacked nothing. It cannot know that.

**Fix.** That is deleted. It was made for [quiet topics](expired-in-vain.md), whose cursors the core renews after a whole read, at least four times in a retention.

**Test.** `silence_alone_makes_no_cursor_newer`.

**Cost.** A newcomer's first cursor is as old as that of the readers it joins, so it can hear `expired` as early as they would.
