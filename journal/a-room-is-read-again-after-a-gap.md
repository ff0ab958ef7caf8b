# After a gap in its log, a room is read again

**Found by** an earlier review, by a model (K5).

**How it showed.** A node that was away for a retention dropped messages that were sent while all clocks were behind.

**Cause.** The gap may have had deletions, so the node drops the messages that it could concern, and only their times say which.

**Fix.** It then reads the room's topics from their start, and so ends with what a newcomer gets.

**Tests.** `a_node_that_was_away_for_a_retention_gets_what_was_sent_while_all_clocks_were_behind`, which was expected to fail.

**Cost.** A few whole reads of the room after such an absence. Those messages may be told twice.

**What a tester of this fix found.** The margin for fast clocks dropped messages that had just been told, and the read brought them back as late ones (`gap_repeats_and_moves_messages`). The margin now applies only to the log's time, and never passes the node's clock. Without any, a deleted message stayed.
