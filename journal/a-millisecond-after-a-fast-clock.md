# A message gets its own millisecond though the room's end is ahead of the clock

**Found by** the author of the fix for late messages, a model, by reading.

**How it showed.** After a message from a clock that was a minute fast, IRC's `CHATHISTORY AFTER` that message's time gave nothing of what followed.

**Cause.** Later messages were placed a microsecond apart until the node's clock had caught up, so all shared the millisecond by which IRC names a place.

**Fix.** A room moves on to the next millisecond once for each of the clock's. So its end gets no further ahead than it was.

**Test.** `irc_time_passes_late_room_message --fast`, which failed before.

**Cost.** In a room with a message in every millisecond, the end stays ahead for as long as that lasts.

**Wrong guess:** that it took a late message. The script's first control showed that any was skipped.
