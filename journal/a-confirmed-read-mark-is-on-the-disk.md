# A read mark that IRC has confirmed is on the disk

Found by the tester `leads`, a model (N110). A `#` channel's mark was gone after a kill, though `MARKREAD` had confirmed it.

**Cause.** The mark lives in the channel's trail, which was written every 15 s and never synced.

**Fix.** The answer waits for a synced write of that trail, which serves all marks that wait. Every later write of a trail with marks is synced too, since a torn one would lose them.

**Test.** `a_channels_read_mark_outlasts_a_crash_once_it_is_confirmed`, in `ledgerpost/tests/rooms/irc.rs`. It kills the process. No test cuts the power.

**Cost.** Two syncs for a mark that moves, for which the connection's next command waits, and two every 15 s for each busy channel with marks.
