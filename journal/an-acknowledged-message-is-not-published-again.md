# An acknowledged message is not published again

**Found by** a tester of the fixes to rooms, a model (`retry_outlives_edit`). A repeated `send` outlived its edit, and the first text showed again.
It also outlived the list by which a removal had let it stay, so a newcomer lacked it. [The fix for purges](a-retry-after-a-purge-is-the-same-message.md) had caused that.

**Cause.** Each repeat was stored for a retention from then.

**Fix.** A node remembers the acknowledgements of up to 16,384 keyed messages in a room, and publishes nothing for their repeats. Any other repeat carries the lists that name it.

**Cost.** About 40 B of memory for each.

**What is left.** A repeat still outlives an edit if the node has restarted or forgotten, if the first try failed, or in the last tenth of the retention.
Only its own node can publish an edit again, and the driver cannot ask the timeline for a message's edits. That is the fix to try.

**Tests.** The last three of `moderation.rs`. One shows what is left, and is expected to fail.
