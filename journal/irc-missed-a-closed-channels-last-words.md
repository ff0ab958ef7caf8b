# IRC missed a closed channel's last words

**Found by** a tester, a model.

**How it showed.** A message that came with or after the closing of its channel was never shown. An own line that crossed the closing got no echo (N105).

**Cause.** The channel's seat was dropped first, and a message with no seat was passed over.

**Fix.** A connection remembers the last 32 channels that were closed, and RoomServ tells of such a message. An own line gets its echo. The first try joined the channel again for each, which told the client of its closing twice. Telling an update's messages before its closings would not do, since the message can be in the next.

**Tests.** `irc_misses_last_words_of_a_closed_channel`, `irc_line_crossing_a_closing_gets_no_answer`.

**Cost.** None. A message is still missed if its channel was never open for that connection.
