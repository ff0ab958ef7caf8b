# `CHATHISTORY LATEST` skipped a message that came while it was read

**Found by** a tester of the clients, with no fault: 6 skipped in 228 polls, with messages of 3 kB.

**Cause.** It read the late messages and the newest ones at the same time, and the second could take a round more. A late message that came in between was in neither.
The answer ended with one that had come after it, so whoever named that was taken to have had it.

**Fix.** It looks for late messages once it has the newest.

**Test.** `latest_has_what_came_late_just_before_its_newest_message`.

**Cost.** `LATEST` with a named message takes two reads in turn.
