# `CHATHISTORY AFTER` a time can skip messages

**Found by** a tester of the clients, with chosen stamps.

**How it showed.** A reader saw one message and left. Then one that was stamped earlier was stored, and one that was stamped later in the same millisecond. `AFTER timestamp=` gave neither, and `AFTER msgid=` both.

**Cause.** IRC's times have milliseconds. The last message of that millisecond is taken for the one that the reader saw.

**Not mended.** A reader that stayed and saw all three sends the very same command, so no answer is free of both holes and repeats. Giving the whole millisecond again, as context, would close the hole.
It would repeat messages on most pages of a busy channel, where today only late ones come twice, and it fails `paging_by_timestamp_misses_no_message_of_a_shared_millisecond`. Doing so only for clients with `message-tags` is left to try.

**Test.** `catching_up_by_time_gives_what_came_later_in_the_same_millisecond` is expected to fail.
