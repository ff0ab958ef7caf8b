# `AFTER` skipped messages that the named one had overtaken by seconds

**Found by** a tester of the clients, and shown at round trips of 600 ms by `naming_a_live_message_skips_nothing_though_one_part_of_the_stream_was_seconds_behind`: 321 of 962 names lost messages, up to 7 s old.

**Cause.** One margin of a second served two kinds of reader. One that saw the named message live is owed whatever its stream was behind by. One that pages on through history is owed nothing of that, and paid
for the margin in every answer. So the margin could not grow.

**Fix.** They now have different cursors, and a connection knows that it is paging when it names the end of its last `AFTER`. Any other is given all that a stream can lack before it says that it is held up:

| the overtaken message | live | paging |
|---|---|---|
| lies in another part | 15 s | 1 s |
| came round by a spare | 5 s | 1 s |

If that is over 500 messages, or eight pages, the answer falls back to a second and warns. So repeats crowd out no message that a second would have given.

Four more causes showed on the way:

- A named message that a home had missed overtook what all three homes had taken before it. Presumably it came round by a spare; that was not traced. What such a home took in the 5 s before now counts as late, if that home answers. So does what it missed, which may have come by another spare.
- A read leaves out one keeper, which may be the home that missed the message. A silent home now counts as having missed whatever went to a spare.
- A part took another message of the same millisecond for the named one, and so got no margin.
- Parts that lack the named message asked for it a second time. Without that round, 38 of 1,000 such reads run out of time at 600 ms, where 335 of 962 did.

**Tests.** That one, `a_reader_that_names_a_message_gets_what_a_cut_off…`, `what_a_channel_may_have_had_yet_to_show…` and `more_late_messages_than_history_can_add_give_way_to_a_warning`.

**Cost.** The first `AFTER` repeats up to 15 s of the other parts. That is little unless the topic has just moved, or the named message lies at the home. It repeats up to 5 s while a home is down, or if one was down for the named message.
Either can bring `LATE_MESSAGES` on a fast topic.

The cases that this left are in [a named message that too few saw](a-named-message-that-too-few-saw.md).
