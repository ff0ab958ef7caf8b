# A room's mark passed what was hidden

**Found by** a model tester (N96, `reading_one_channel_reads_anothers_hidden`). A purged mention in a channel that she had never opened came back by an `undo`, and counted as read.

**Cause.** Reading a channel moves the room's mark over all that is read, and no channel's is below that. The walk did not see hidden messages, and took ignored ones for read.

**Fix.** It stops at either, unless that channel's own mark has passed it or its author has deleted it.

**Cost.** A moderator's deletion in a channel that she does not read holds her room's mark, as an unread message there does. So an export or a lost `rooms.db` can make more unread.
Marks below the room's for such channels would avoid that, but exports and siblings have only the room's, and would give the same wrong count.

**Test.** `reading_one_channel_reads_nothing_of_another_…`.
