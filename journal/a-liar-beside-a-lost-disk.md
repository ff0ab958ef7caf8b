# A liar beside a lost disk

**First found by** reasoning, in the review of 4ed7657, and then scripted.

**How it showed.** Three homes hold a message. One loses its disk, one is down, and the third tells readers and fellows alike that it has nothing. The emptied store caught up from a majority,
which was the liar and two spares. Those four then gave complete pages without the message.

**Fix.** A store that knows it has lost data hears all four fellows before it is ready. It does without one only if that was given up, or if two sources say that it had been excused.
Meanwhile it does not help to excuse a silent fellow, since that comparison would rest on the liar's word too.

**Cost.** A store with an empty, old or damaged disk now waits for a fellow that went down less than about 12 s before, or, as a tester of the fix showed, at any time during its refill. That is the state of two keepers down: publishes, streams and partial pages go on,
and other pages are refused until the fellow is back, voted out or given up. `a_dead_keeper_and_one_other_fault_need_no_operator` had required a whole page there, and the trials had too.
No rule can give that page and be sure of it: the four that are up say the same whether the message was hidden or never sent.

`the_bench_finds_no_violation_under_every_kind_of_fault` failed for the same reason: it wipes a store 4 s after destroying another. Undoing the fix was weighed, since honest faults are the likelier, but a wrong answer
is worse than a refusal that names its remedy. The test keeps its faults, times and seed, and must still read everything back. The bench now gives the dead store up if the emptied one asks for that.
That it needs an operator at all is an open fault: `a_store_that_loses_its_disk_just_after…` is expected to fail.

**Tests.** `a_keeper_that_lies_to_readers_and_fellows_hides_nothing_beside_a_lost_disk`, and `a_store_that_has_lost_its_disk_says_whom_it_waits_for_and_publishes_go_on`.

## A fellow that only the emptied store cannot reach

**Found by** reading the fix. Nobody excuses a store that is alive, so the emptied one was never ready while that one link was down.

It now asks for an *errand*. A home that reaches all the other keepers merges from them, and says so. After two have, one honest source holds whatever the missing fellow did, or has seen three others hold it.
The test is `a_store_that_has_lost_its_disk_gets_everything_though…`, with and without a liar. It costs a comparison at each home, and a number in a beat.

## A backup of the present run

Fellows know of a restore only if the backup is older than the last beat that they had. The note in shared memory knew better, but a note that did not fit was thrown away, and a clean stop removed it.

A log whose last arrival lies before the note's now counts as lost data, and a clean stop leaves that much of the note behind. The tests are `a_keeper_that_lies_to_readers_and_fellows_hides_nothing_beside_a_folder_a_moment_old` and `a_backup_with_its_own_marker…`.
Such a store waits for a dead fellow as an emptied one does. A stopped store leaves a file of some 50 bytes in `/dev/shm` until the machine restarts.

At first a start that failed before it had saved the loss wrote over the note, and the next start saw nothing wrong. The note now keeps its last arrival until the next append. The marker's own test covers that. Who found it was not recorded.

## What is left

Errands do nothing beside a fellow that is dead. Nor would digests that homes send to the spares: the hidden message can be the last one, acknowledged just before both faults.
Only a fourth keeper's word before each acknowledgement would tell the two runs apart, and publishes would then stop with two keepers down. So `a_store_that_loses_its_disk_just_after…` and
`a_keeper_that_lies_to_readers_and_fellows_hides_nothing_beside_a_lost_disk` cannot both pass for every last message.

A store may go back to a copy of its disk from the same life while its machine restarts, so that nothing marks it as old. Take two runs, each with one keeper down. In the first, a second keeper loses power, and all are honest.
In the second, it goes back to before a message that only the liar and the absent keeper still have. The four that are up hold the same bytes and say the same things in both.

So a rule that refuses the page in the second run refuses it in the first, and every power cut beside a store that has just died would need an operator. That is an ordinary pair of faults, which a group
promises to get over. Only a fourth copy of each message would keep both promises. `one_that_lies_to_its_fellows_too_hides_nothing_beside_a_disk_that_is_a_moment_old` shows it.

**An attempt.** Every store that started with messages and no note was counted as having lost data. That test then passed. But `a_dead_keeper_and_one_other_fault_need_no_operator` failed with no liar in it,
and so did 1 of 100 trials with only deaths and power cuts. It was taken out: the fault that it brings needs two honest machines to fail, and the one that it ends needs that, a modified node, and a backup of the last 3 s.

**Why nothing else can work.** The two spares may be cut off while the message is acknowledged, since two keepers that are out must cost a publish nothing. So may the reader, and its origin may die afterwards.
Only the three homes then know of it. One lies, one is silent, and the third has exactly the disk that a power cut would have left if it had never been sent.
So whatever the homes tell the spares, and however soon, three things cannot all hold:

1. A publish needs only three keepers.
2. A page is served beside one dead keeper and one that has lost power.
3. No page lacks a message beside a liar, a silent keeper and a disk that went back.

A note to the spares with each proof would shorten the 3 s to the time of that note, at two more frames for each copy. It would pass the test as it is written, and leave the fault.
