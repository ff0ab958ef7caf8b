# A new channel's message counted as read

**Found by** a tester, a model.

**How it showed.** A mention in a new channel counted as read once `general` was marked, in up to a quarter of the rooms after a cut.

**Cause.** The message came before its channel, and the room's mark passed every message of an unknown channel.

**Fix.** It passes one only if the log is fresh, and the message is older than any clock could make a new one. Never passing it would let one message of a modified node hold the room's mark for good.

**Tests.** `reading_general_reads_a_new_channel`.

**Cost.** A message whose channel never comes holds the room's mark for a day.
