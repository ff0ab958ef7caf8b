# A failed publish appeared in history, and on no stream

**How it showed.** A store that was cut off kept a copy of a publish that failed. After the heal repair spread it, and streams that had been open all along never gave it. Nor did forward cursors.

**Cause.** Repair dates a late copy back, so that refilling a disk does not make old messages new. That rests on the message having been acknowledged, and so read.

**Fix.** A home that compares everything knows who lacks a message. If it is on fewer than three of the group, and arrived while the home was ready, its copy gets a new arrival.

**Wrong guess: that its age could simply be set to zero.** The age also bounds the date from which a copy expires. A store that discards old messages then took them back for longer, and escaped its audits.
The date is now kept, and a message past half its time is never new, since the others may lack it because it has expired.

**Test.** `a_failed_publish_that_appears_in_history_reaches_the_streams_and_cursors_that_were_open`.

**What is left.** The miss remains if every other home has restarted or changed its group since, or if too few fellows can be compared. A reader that had read the lone copy may get it again.
