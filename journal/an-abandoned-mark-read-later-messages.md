# An abandoned mark read later messages

**Found by** a model tester. A `mark_read` that had failed over reached the first sibling late, and covered a newer mention.

**Cause.** Python and Rust repeated it on a sibling even without a `message`, though "the room's end" then differs between the tries.

**Fix.** Without a `message` it is like any other write: it follows a probe, and is unconfirmed if it may have left.

**Test.** `abandoned_mark_reads_later_messages`.
