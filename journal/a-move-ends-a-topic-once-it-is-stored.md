# A move ends a topic once it is stored

**Found by** the tester `record`, a model (N17, `removal_in_a_partition`). A node that was cut off during a removal lacked acknowledged messages in whole pages and `updates`.

**Cause.** It alone had read the removal. A minute later it read the old topic for the last time, while all others still sent there.

**Fix.** The minute begins once the changes that moved the room are [known to be stored](a-record-that-was-read-is-not-stored.md). Until then pages go on reading the old topic, which is the cost.

**Test.** `unstored::a_node_that_alone_has_read_a_move_misses_nothing_of_the_old_topic`.
