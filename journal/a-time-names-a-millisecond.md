# `CHATHISTORY AFTER` a time skipped messages

**Found by** a tester of the clients, with chosen stamps.

**How it showed.** A reader saw one message and left. Then one that was stamped earlier was stored, and one that was stamped later in the same millisecond. `AFTER timestamp=` gave neither, and `AFTER msgid=` both.

**Cause.** IRC's times have milliseconds. The last message of that millisecond is taken for the one that the reader saw.

**Fix.** The first of them to arrive is taken for it, and the others come as context. A reader that saw them all sends the very same command, and so gets repeats. But one that pages on from
the end of its connection's last answer is known to have had them, and gets none.

**Wrong guess.** That every page of a busy channel would then repeat a millisecond.

**Test.** `catching_up_by_time_gives_what_came_later_in_the_same_millisecond`.

**Cost.** Those repeats.

## A crowded millisecond

It looked at the last 64 messages of the millisecond, so a tester of the clients lost 56 of a burst of 120. If a keeper's list ends inside it, the keepers are now asked again for thousands, which costs a round trip.
That is more than one answer holds, so a larger burst gets `LATE_MESSAGES`. The test is `a_time_names_the_first_of_hundreds…`.
