# A longer retention brought expired messages back as live ones

**Found by** a tester of operations, with no fault at all.

**How it showed.** Five stores kept 48 s. When one joined that asked for 30 days, new streams gave up to 60 messages that were a minute old, and cursors repeated them.

**Cause.** Stores delete expired segments at different times, so a longer retention uncovers messages with one or two copies. Repair took those for [failed publishes](a-failed-publish-that-appears.md).
Its guard against that went by half of the new retention.

**Fix.** The guard goes by half of the time back to what this store, or two fellows, may have deleted. A new store waits to hear those two: without that, 2 of 8 joins still showed it.

**Test.** `a_longer_retention_brings_no_expired_message_back_as_a_new_one`. It costs nothing.
