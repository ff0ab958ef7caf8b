# A public room acknowledges no message that an earlier removal voids

**Found by** the tester `record`, a model, as a lead.

**How it showed.** A node whose stream was late answered `200` for messages that nobody else would ever show.

**Cause.** Only private rooms read their log before a send.

**Fix.** A public send starts the same read, and its answer waits for it. A message that turns out void gets `403`.

**Tests.** `a_node_whose_stream_is_late_acknowledges_no_message_that_an_earlier_purge_voids`, which failed before. `a_message_is_one_publish…` now expects that read.

**Cost.** One read in 4 s for each room and node that sends, beside the publish. Public sends get `503` while whole pages are refused, though they may be shown, and `429` past the quota for reading.

**What is left.** The retry of a void message gets `200`, like any retry after a purge.

**Wrong guess.** Reading first, as private rooms do, added a round trip, and a node that was cut off no longer dated a message by its first try.

**What a tester of this fix found.** A refused message appeared with its author's next grant (`refused_message_appears`), so the node deletes it before it refuses. An overlapping retry skipped the read (`retry_acknowledges_void_message`), so a message counts as acknowledged only after that.
