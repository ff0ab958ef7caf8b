# `CHATHISTORY AFTER` a time can skip messages

**Found by** a tester of the clients, with chosen stamps.

**How it showed.** A reader saw one message and left. Then one that was stamped earlier was stored, and one that was stamped later in the same millisecond. `AFTER timestamp=` gave neither, and `AFTER msgid=` both.

**Cause.** IRC's times have milliseconds. The last message of that millisecond is taken for the one that the reader saw.

**No fix.** A reader that stayed and saw all three sends the very same command. To give the first reader its messages is to repeat them to every client that pages by time, and one without `message-tags` has no `msgid` to drop them by.
Such paging has no repeat today (`paging_by_timestamp_misses_no_message_of_a_shared_millisecond`).

**Test.** `catching_up_by_time_gives_what_came_later_in_the_same_millisecond` is expected to fail.
