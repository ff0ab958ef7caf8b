# Pages look at old topics again

**Found by** the tester of operators' tools, a model (`import_misses_moved_room`). An imported message of a private room never reached a running node, if the room had moved since.

**Cause.** A topic that a room has left was read for the last time a minute later.

**Fix.** A whole page reads those topics again, if their last read is older than 8 s and 5 s for each of them. To read all for every page would cost a room with 80 moves 80 reads.

**Cost.** While pages are asked for, at most one more read in 5 s on average.

**What is left.** Such a message comes that much later, and reaches `updates` only once somebody on that node has asked for a page.

**Test.** `keys::a_page_brings_a_message_that_was_imported_long_after_the_room_had_moved`.
