# A failed publish appeared in history, and on no stream

**First found by** the outside check of 4ed7657.

**How it showed.** A store that was cut off kept a copy of a publish that failed. After the heal repair spread it, and streams that had been open all along never gave it. Nor did forward cursors.

**Cause.** Repair dates a late copy back, so that refilling a disk does not make old messages new. That rests on the message having been acknowledged, and so read.

**Fix.** A home that compares everything knows who lacks a message. If it is on fewer than three of the group, its copy gets a new arrival.

**Wrong guess: that its age could simply be set to zero.** The age also bounds the date from which a copy expires. A store that discards old messages then took them back for longer, and escaped its audits.
The date is now kept, and a message past half its time is never new, since the others may lack it because it has expired.

**Test.** `a_failed_publish_that_appears_in_history_reaches_the_streams_and_cursors_that_were_open`.

## When the keepers change

The outside check found the miss again where a store joined or left during the cut. A crash of the other keepers did the same.

**Cause.** A home spoke only for what had arrived since it was last ready, and a catch-up for nothing.

**Fix.** The time does not matter. If all keepers but two lack a message, and have lost nothing since they were ready, the last of them to get ready would have copied it or seen another of them hold it.
So it was never acknowledged (`merge/jury.rs`). A catch-up asks that of each group that it must merge from.

**Wrong guess: that a source which lists nothing lacks the message.** Three that agree are passed over, so a spare would take old messages for new, and cursors repeat them. Those are now listed along with any other.

**Test.** `readers_get_a_failed_publish_whose_keepers_change_or_restart_before_it_appears`, in which 100 were missed.

**Cost.** Longer listings, in a merge that passes over what three others hold.

## In a chapter

The miss remained on busy topics, in five of five runs with a partition. The copy lay in a chapter that closed during the cut, and readers never return to one of those.

The publish's own node now looks for it among the chapter's keepers, and publishes it at the home unless two had it in time (`chapters/strays.rs`). One that left no copy stays failed. The tests are in `chapters/outages.rs`.

It forgot them at a restart, as reading the code had shown. Each is now noted in `state.redb` within half a second (`a_failed_publish_in_a_closed_chapter_reaches_readers_though_its_node_has_restarted`).
One that was refused for load is noted only once a search has failed, so that overload brings no more writes.

**Rejected: hiding it from history.** An acknowledged message whose other two disks were lost looks just the same. **Rejected: reading a chapter's end from all five.** One dead store would keep every chapter near it in every cursor.

**Cost.** Two saves for each, and up to 16 MiB of sealed records on the node's disk. One small read for a batch of failed publishes, repeated while a keeper is away. Such a message can be late by an eighth of the outage, and a cursor may get it twice.

## In a chapter whose keepers change

**Found by** a tester of these fixes. The only holder was down while stores joined, and took its place. All five present keepers lacked the message, so its node stopped looking. The holder then returned and handed it over.

**Fix.** The node notes the keepers at the time of the publish, and stops early only when each of those has answered too.

**Rejected: publishing it at the home whenever the keepers have changed.** Publishes that left no copy would then appear.

**Test.** `a_failed_publish_that_a_former_keeper_hands_over_reaches_streams_and_cursors`.

**Cost.** A note is 161 bytes longer. One whose chapter has changed keepers is looked for, ever more rarely, for the whole day, and counts against the limits below meanwhile.

## When its node dies

Only the origin looked for it, and noted it only once it had failed. A note before each publish would cost them all a sync, and do nothing for a node that never returns.

**Fix.** A keeper of a chapter that gets a fresh copy, or a publish over 2 s old, looks the chapter's terms up. If the record came too late, and fewer than two keepers had it in time, the keeper *carries* it to the home:
a publish in its own name, at its own cost. Only a store may carry another's message. One that the home holds already does not arrive anew.

A tester of this fix crashed the keepers a second after they had copied it, before they had noted it. The note now goes to the disk along with the record (`a_publish_too_late_for_its_chapter_reaches_readers_though_all_stores_crash_just_after_it_came`).
The two are separate writes, so a crash of all its keepers between them still loses it.

A full home refused such a message, as reading the code had shown. It now takes some in the room that it keeps for copies.

**Wrong guess: that the jury's word would do as the sign.** It also finds any publish that is under way during a comparison, and misses one that reached three keepers too late.
At first a chapter that the contents did not list was taken for one that had closed empty. Two tests with made-up chapters then found a copy too many. A book now remembers the last that it has struck.

**Tests.** `a_failed_publish_in_a_closed_chapter_reaches_readers_though_its_node_crashed_before_it_failed`, those in `chapters/outages/carriers.rs`, and `only_a_store_carries_anothers_message_and_nobody_a_pointer`.

**Cost.** A request to store is a byte longer. A keeper reads a topic's contents once for each chapter in which it gets a copy or a slow publish, and notes those on its disk until then.
Anybody can make a message late, so a store carries at most 1/4096 of its disk in a day, and a full one takes as much. A modified store can make a message of the last day appear at the home as well as in its chapter, and cursors then repeat it.

## After a power cut

When all keepers had lost power, none could speak, since each disk might be an old one.

**Fix.** A disk that shows no loss now speaks. If it is old after all, what it alone of the homes lacks is taken for new, and a cursor gets that again. Repeats are allowed while keepers fail, and misses are not.

**Test.** `readers_get_a_failed_publish_that_appears_as_all_stores_return_from_a_power_cut`.

## While two keepers are down

Fewer than three could speak, and the copy looked just like an acknowledged message that those two held. That was about one trial in 800.

**Fix.** A home [knows how long it has held everything](a-stream-at-a-meeting.md), also after a restart. So the message is new there, at once or on its return.

**Test.** `readers_get_a_failed_publish_that_spreads_while_two_keepers_are_down`.

## After both other homes have lost their disks

Then only the holder knows. **Fix.** A keeper notes when it last heard under two fellows, and for an hour says so of what was published there then. If nobody else has that, it is new.

**Test.** `readers_get_a_failed_publish_that_spreads_after_both_other_homes_have_lost_their_disks`. **Cost.** After two such losses, cursors can get the 15 s before the cut again. A fetched record is a byte longer.

## In a chapter, after a day

A home took no message over a day old from a carrier. **Fix.** It does now. Any store could bring the message as a former keeper anyway.

**Tests.** `a_publish_too_late_for_its_chapter_reaches_readers_though_it_is_a_day_old_by_then` and `a_publish_that_leaves_its_only_keeper_a_day_after_its_chapter_closed_reaches_readers`. **Cost.** A modified store can have cursors repeat a message of a chapter at any age.

## After half a retention

**Found by** reading the code. Such a copy was never new, since keepers may lack it because it has expired. But they differ on that only by their clocks, and by a retry's date.

**Fix.** Only the last 64th of a retention is left out, or the last hour if that is more. Under two hours it is still the second half.

**Test.** `readers_get_a_failed_publish_that_first_spreads_after_half_a_retention`. **Cost.** A keeper that is wrong about its fellows' retention can have cursors repeat an old message.

## What is left

Each has a test that is expected to fail.

| miss | why it stays |
|---|---|
| It first spreads in that last stretch (`…just_before_it_expires`). | One keeper alone then also holds an acknowledged message that has expired elsewhere. Every stream would get those again. |
| In a chapter, it is past the limits above, or 16,384 failed publishes or 16 MiB (`…past_the_limits_on_carrying`). | The same run is `a_member_cannot_have_keepers_carry_much`. Anybody can make a message late, and without a limit would spend the keepers' allowances. |
| A cursor did not read its keeper, which was never cut off, and both other homes lose their disks before the next comparison (`…whose_keeper_was_never_cut_off…`). | Every disk is then just as if the three homes had acknowledged it. |

**Tried for the last:** a keeper says of all that it took in the ten minutes between comparisons what it says of a cut. The cursor then got the message. But cursors also got acknowledged ones again
when two keepers were merely down, and `readers_get_a_failed_publish_that_spreads_while_two_keepers_are_down` failed. Kept to lost disks, it would still give new streams ten minutes of old messages. It was undone.

A reader that had read the lone copy may get it again.

**Since then,** [settled copies](settled-copies.md) have mended the first and the last of those, and replaced the memory of a cut.
