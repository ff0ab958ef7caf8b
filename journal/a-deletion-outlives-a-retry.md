# A deletion outlives a retry

**Found by** the tester `chat`, a model (N10, `retry_outlives_deletion`). A newcomer was shown a deleted message, though all clocks were right.

**Cause.** A repeated `send` is stored for a retention from then. Its deletion was renewed only if the copy was dated ahead of a node's clock.

**Fix.** Every node that gets a copy of a deleted message sees to it that the deletion has a later stored copy. That also covers a sender whose stream is late, or who runs 3d626c98.
A sender who knows of the deletion publishes it before the repeat, in case it has expired.

A repeat [publishes nothing](an-acknowledged-message-is-not-published-again.md) only if the node remembers an acknowledgement. Otherwise the first try may lie on one store, and the deletion may be undone.

**Cost.** Up to two publishes and their receipts for each such repeat.

**What is left.** A repeat that crosses its deletion, and that every node gets first, outlives it by that moment.

**Test.** `moderation::a_deletion_outlives_a_retry_whether_or_not_its_sender_knows_of_it`.
