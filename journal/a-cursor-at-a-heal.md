# A forward cursor skipped acknowledged retries as a partition healed

**Found by** the outside check of 0db368a, with stock nodes.

**How it showed.** Nine stores had chapters and a retention of 60 s, and their halves were cut for 22 s. Keyed publishes failed in the cut, and were acknowledged just after the heal.
In 2 of 6 runs, a reader that followed `newer` with a small limit never got some of them. History, streams and other readers had them.

**Cause.** A retry that comes long after a message's date [writes the record again](a-retry-expired-by-its-first-try.md). At a heal, repair brings the failed try's copy and the retry follows, so one segment holds the record twice.
The log's search for late messages stopped after so many *records*, and then dropped the doubles. Its answer was thus short, and said that there was no more. All three homes said the same, so the lap ended.

"Long after" is 5 s at a retention of a minute, and 30 minutes at the default. So it could happen there too. No release has it, since none writes a record twice.

**Fix.** The search counts messages. The log's other searches already did.

**Tests.** `a_cursor_skips_no_retry_that_follows_its_own_copy_at_a_heal` lost 7 of 8, and `a_message_that_was_written_again_takes_one_place_among_the_late` shows it in the log alone.
The log's model was right, but its random queries never cut a page there. It now asks for short pages of late messages at every step, and failed on the first seed.

**Cost.** None.

**Wrong guess: chapters.** Both cursors had lost a chapter's part on the page before. Decoding them showed that this was right, and that the home's lap had ended early.
