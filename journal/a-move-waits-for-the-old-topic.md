# A room's new topic is shown once the old one has been read

**Found by** a tester, a model (`overrun_swaps_moved_room`).

**How it showed.** A private room moved while a node was 4 MiB behind, and one sender's messages stayed out of order there.

**Cause.** Messages were held back only during a topic's first read. The new topic's was short, and the old one was catching up by pages.

**Fix.** A topic that the room leaves is read to its end, since its stream may be late without having been cut. Until then no message gets a position, and no page is answered.
A user's own message is placed alone, where it used to place all that waited.

**Tests.** The script, and `a_room_that_moves_is_catching_up…`.

**Cost.** One more read at each move. If the old topic cannot be read, new messages wait for the minute that it stays open.
They wait no longer, since one who was removed can go on filling it.
