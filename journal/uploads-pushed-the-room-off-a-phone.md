# Uploads pushed the room off a phone's screen

**Found by** a tester, a model. At 320 by 700, 15 files left the messages 11 px.

**Cause.** Their rows had no greatest height.

**Fix.** They take at most 30% of the screen, and scroll.

**Cost.** None.

**Tests.** `uploads_push_the_room_off_a_phone`.
