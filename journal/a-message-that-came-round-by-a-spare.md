# `CHATHISTORY AFTER` skipped a message that the named one had overtaken

**Found by** a tester of the clients' fixes, at 2% loss, in 4 of 900 visits.

**How it showed.** A reader named the last message of its channel, and never got an earlier one that the channel had yet to show.

**Cause.** The stream's source had missed that one, and got it from a spare. All who took it did so before the named one, and the source's later copy was dismissed as mere repair.

**Fix.** What a spare took in the second before counts as late, if a home took the named message without it. For the first 11 s, when that home may have no copy to show, it counts in any case.

**Wrong guesses.** That it needed a second's margin at every keeper, which would repeat much of each answer. And that any copy at such a home could count: a tester of that fix
paused a home for 12 s, and its backlog of 600 pushed the one late message out of the answer.

**Tests.** `naming_a_live_message_skips_nothing_though_lost_packets_reorder_a_topic_without_chapters`, `naming_a_message_gives_at_once_what_the_streams_source_has_missed_and_yet_to_copy`, `of_a_homes_backlog…`.

**Cost.** A reader may get again what a home missed in the second before the named message, and that takes a round trip more. For one that saw it live, that second [has become five](two-kinds-of-named-message.md).

## A spare ahead of the root

The same tester's script still missed messages in 11 of 1,705 visits, with no spare on any receipt. The root of a crowd holds its own messages for up to 170 ms, and passed on at once one that a slow answer had also sent to a spare.
It now sends its own first, and none was missed in 2,351 visits (`naming_a_live_message_skips_nothing_in_a_crowd`). That costs a crowd one more batch for each message from a spare.
