# A late message gets its own millisecond

Found by the tester of clients, a model. By timestamp, IRC's history skipped a late message of a room, and `MARKREAD` marked it read unseen.

**Cause.** It was placed a microsecond after the room's end, so it shared the millisecond by which a client names a line that it saw long before.

**Fix.** What comes later is placed from the next millisecond on, once the node's clock has passed that. Without that condition, a very busy room's times would run ahead.
So the fault remains while a sender's fast clock has put the room's end in the future.

**Test.** The script `irc_time_passes_late_room_message`, also with `--mark`.

**Cost.** A position can be up to a millisecond later than it was, for each batch of messages.
