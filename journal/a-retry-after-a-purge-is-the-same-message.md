# A retry after a purge is the same message

**Found by** the tester `record`, a model (N129, `retry_undoes_purge`). A client's retry showed purged text again on every node.

**Cause.** A message names its author's purges, and its id covers those. The retry named one more, and so was a new message that came after the purge.

**Fix.** Once an account has been purged or removed, even if that was undone, its node lists what it had sent before. A `send` with a key is signed with each earlier set of purges, and if that gives one of those ids, it is that message.
Leaving the purges out of the id would need a new kind of message, which 3d626c98 could not read.

**Cost.** One listing of that account's messages after each start and each purge, their ids in memory, and a signature for each earlier purge. Others pay nothing.
The retry of a message that a removal has voided now stays void too, since a removal does not say whether it was a purge.

**Test.** `moderation::a_retry_after_purges_is_the_same_message_though_the_node_has_restarted_or_lost_the_room`.
