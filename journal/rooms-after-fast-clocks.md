# Fast clocks neither lock a room nor pass messages off as read

**Found by** a tester, a model (`private_room_loses_old_key`, `unread_lost_after_fast_clocks`).

**How it showed.** A retention after all clocks had been ahead, a private room admitted nobody. After a lost `rooms.db`, five unseen mentions counted as read.

**Cause.** Records with a fast date outlived the list that had their key. A mark's digests reached back from a position, and positions stay ahead.

**Fix.** A list of keys is renewed while it has one that was used later than itself. The digests begin no later than the present.

**Tests.** `a_private_room_admits_people_though…`, which failed before, and the scripts.

**Cost.** With a slow clock, read messages can come back as unread after a lost `rooms.db`.
