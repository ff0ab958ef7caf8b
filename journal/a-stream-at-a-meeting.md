# Readers missed what voted-out stores had acknowledged apart

**Found by** a change of timing alone, in the simulator. It has not been shown with real processes.

**How it showed.** Three restored stores acknowledged messages apart, were voted out, and then met the rest. In 8 of 560 seeds, an open stream never got some of them.
That was the mild form: the island's clock was five minutes ahead, which hid most of it. After 400 s apart, streams and cursors both missed messages in 45 of 100 seeds.

**Cause.** The copies were dated back, since no [jury](a-failed-publish-that-appears.md#when-the-keepers-change) found them new. In five of the eight seeds the returning store was ready first,
and so was the only juror. In three, the group had passed through one that was never ready, whose empty jury had a veto.

**Fix.** A home needs no jury for the time in which it held everything. It notes how long that has lasted (`whole.rs`), and what it lacks from before then is new.
Juries now go back from today's group to the first that can speak, and leave out those in which nobody was ready.

**Wrong guess: that mending the juries would do.** That left 5 of 100 seeds, with two returning stores in one group and one juror late.

**Wrong guess: that any home may speak.** The island's homes had held everything too. They made all of the rest's history new, and streams gave old messages in 98 of 100 seeds.
A home now forgets that time when two stores come to its group that it had never heard of.

**Tests.** `streams_give_what_was_acknowledged_apart_however_the_meeting_falls`, `readers_get_what_was_acknowledged_apart_though_a_returning_store_is_ready_before_its_fellows`, and `the_meeting_does_not_bring_the_rests_streams_their_own_history_again`.

**Cost.** A store saves about 10 bytes more for each span, and saves twice more when a fellow's link drops. A home that has stood still for 5 s compares everything.
If it is wrong about its last seconds before a failure, cursors get again what it missed in them.

## One old message, now and then

**Found by** the last of those tests, in 3 of 100 seeds. It needed no island: any join could do it.

**Cause.** A newcomer passed over a message that three keepers held, and was ready before them. A former keeper then reached it. That merge asked only ready fellows, so the message seemed to be the former keeper's alone, and was new.

**Fix.** Fellows that are not ready are asked too. They can show that three hold a message, and do nothing else: a copy from one of them might keep a date that readers have passed.

**Tests.** `a_newcomer_that_is_ready_before_it_meets_a_former_keeper_brings_readers_no_old_message`, and `meeting_an_island_brings_the_rests_streams_not_one_old_message`. `the_meeting_does_not_bring…` allows none again.

**Cost.** One more comparison with each such fellow. One that hangs delays that handover by 20 s.

**Wrong guess:** the step of the arrival clock, which might have dated a copy five minutes late. The trace showed that all such dates were right.

## A group that disowned its own marks

**Found by** the same test, in one stream of 80, once other changes had moved the simulator's draws.

**Cause.** A keeper noted its new group only at the next tick, but answered as soon as it was ready. A reader that read twice within that half second brought the new group's marks. Two keepers disowned those, and it started again from the first message.
Any change of two keepers at once could do it, by our reading.

**Fix.** The group that a keeper serves in always counts, whether or not it has been noted. `the_marks_of_a_group_that_has_only_just_become_ready_are_not_disowned` tests that.

## Readers at the island

They missed what the rest took meanwhile, since their marks covered that time. Making it new to them had made it new to everybody.

**Fix.** The reader is told, and no message changes. A cursor notes when it was last read from fewer than five keepers, and each keeper says since when it has been one of five.
A smaller group is fenced before a larger one is ready, so the first time is later only on an island. That reader starts again from the first message.

**Tests.** `streams_at_the_island_get_what_the_rest…`, `so_do_their_cursors…`, and for the other side `readers_of_a_small_network_that_only_changes…`.

**Cost.** Cursors of such networks are 11 characters longer, and an answer to a forward read up to 10 bytes. Each stream reads once when the fifth store joins.
An island's reader gets the topic's whole history again, and a stream also what came before it began. A lying keeper can do that once to a cursor from a smaller network.

**Rejected on paper: going by the names in the marks.** All three may be keepers again, and a sound stream can begin with as few marks.

**What is left.** A keeper that was away may have missed a smaller group, so it counts anew. The miss remains if all have restarted since the reader's last page (`they_do_so_though_all_the_rest_have_restarted…`, expected to fail).
It also remains on an island of five or more, which has no test.
