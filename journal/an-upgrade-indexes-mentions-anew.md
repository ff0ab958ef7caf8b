# An upgrade indexes mentions anew

**Found by** a tester, a model (`upgrade_misses_a_files_quote`).

**How it showed.** After an upgrade, an unread reply with a file had `mentions_me`, while `me` counted no mention.

**Cause.** A page reads a message's mentions from its text, and a count from the index. 0.3.0 had indexed it as a plain file. It also reads `@Jean-Luc`, `@ada/@bob` and coloured names in other ways.

**Fix.** The first start queues every message that may mention somebody, by the bytes of its record and its edits. Once a room's queue is empty, its counts are made again.

**Tests.** The script, which failed before, and `mentions_that_an_earlier_release_did_not_index_are_counted`.

**Cost.** That start reads all kept records once. Counts can be short until the queue is done, and searches wait for it.
