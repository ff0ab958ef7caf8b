# Ready keepers had never merged from the store that handed over

**First found by** the outside check of 4ed7657.

**How it showed.** Three stores, restored from the days when they were the whole network, acknowledged publishes by themselves. Once they met the rest, up to half of those messages were in no page.

**Cause.** A former keeper dropped a span when three of today's keepers were ready. They had been ready all along, and a ready keeper compared only with its fellows.

**Fix.** Each keeper says which former keepers it has merged from, naming their process and their stay in the epoch. A former keeper waits for three such words. A ready keeper that sees one waiting merges from it in the background.

**Test.** `what_restored_stores_acknowledged_apart_from_the_rest_survives_their_meeting`.

**Cost.** A comparison for each span of a former keeper that the catch-up did not reach. A store that holds what the new keepers have no room for does not hand over until they have.

## Readers missed what was merged later

Pages said `complete` without those messages until the merge ended. The copies were dated back, so open streams never gave most of them, and nor did many cursors.

A source that no keeper remembers is now a *claimant*. It is asked only for what no other source has, and such a copy gets a new arrival. A ready keeper refuses reads
from when a claimant shows a message that fewer than three keepers hold, until it has merged from it. So an ordinary handover holds nobody up.

**Tests.** `cursors_and_streams_give…` and `no_page_is_served_while…` in the simulator's `regrouping/formers.rs`.

Nothing tells restored stores from one that makes messages up and sends them slowly, so at first that refusal ended after 30 s, and a longer merge gave holes again.
Now each byte that a claimant brings, and pays for, buys 16 times the time that it takes at the keeper's own `repair_rate`. Only the rest counts towards the 30 s in a day.
The tests are `no_page_is_served_though_that_copying_takes_minutes` and `posers_that_bring_next_to_nothing…`.

**Cost.** At the default rate, a member that spends 500 MB of its allowance at a store can have that store's reads refused for eight minutes.

Pages still lacked what was yet to be copied if the former keepers were over 16 times slower than that, or past their allowance. But an acknowledged message has three holders, and the guarantees assume that no three keepers of a topic collude.
So reads now wait without limit while stores of three families show one message, and go on waiting while two of those do. A merge begins again when a further family comes, or it would have seen only the first store.
The tests are `…far_slower_than_the_rest` and the three after it.

**Cost.** Three families that collude can stop the reads of all topics, also of those that they never kept, until they are revoked (`slow_former_keepers_of_three_families_hold_pages_up_until_they_are_revoked`). Honest ones that are slow or past their allowance do so until they finish, or are switched off.
That was chosen since a refusal that names its cause is better than a hole.

**What is left.** Pages lack those messages until the first comparison. Stores of fewer families were [mended later](forebears.md), and so was [a catch-up beside revoked ones](a-revoked-store-that-trickled.md).

## Anybody could claim to have kept a span

A member filled three stores of its own, and had them hand over. The keepers took all 6 MB, against an allowance of 1 MB.

What a claimant brings is now charged to its operator's allowance of the disk, and refused beyond it. Asking for three holders was only reasoned about: one operator can run three.

**Test.** `a_member_that_claims_to_have_kept_a_span_gets_no_more_than_its_allowance`.

**Cost.** Each home grants an allowance, and homes copy from one another, so a store can take three. A former keeper whose operator is at its limit, and that alone holds a message, hands over only once there is room.

## Revoked stores handed over too soon

**Found by** a tester of the core, by reading. A ready keeper said at once that it had merged from a revoked store, since its catch-up had. But two keepers can miss a group that comes and goes,
and never catch up. With one more, they let the guests go while their messages had under three copies.

Such a keeper now first merges from at least two ready fellows, of which one must have caught up. That costs a comparison, and has since become [one with the revoked store too](revoked-stores-with-the-last-copy.md#three-that-were-revoked-before-they-met-the-rest). The test is `revoked_stores_hand_over_only_once_three_keepers_hold_their_messages`.

## One store meets the rest first

A tester of these fixes had one of three restored stores meet the rest 5 s before the others, with a `repair_rate` of 250 kB/s. Cursors then skipped up to half of their messages for good, in 7 of 8 runs.
The merge from the two former keepers fetched from the first, which was a keeper by then, and kept the old dates. It now has the same jury as a home's repair, so what most ready keepers lack counts as new.

With real processes that case then passed three times of three. Just before the fix, one run of three skipped, and two had not finished copying. Five variants of it in the simulator passed either way, since the homes' repair won the race.
`what_a_former_keeper_shares_with_one_fellow_is_new_to_the_others` leaves repair nothing to notice, and fails without the fix.

## A restored store that is still a keeper

**Found by** the same tester. Pages lacked its messages for up to 48 s, while the homes copied them as they would a failed publish.

**Cause.** Only a store outside the group could be a claimant.

**Fix.** A keeper that was ready in an earlier group says so, and saves that, until each ready fellow has merged from it. Those that became ready without it take it for a claimant.
Each keeper also saves whom it refuses reads for, since a crash had opened them again until the next comparison.

Refusing reads whenever repair finds a message that most keepers lack was only reasoned about. Every failed publish would then hold reads up, and repair is not billed, so one keeper could do it for ever.

**Tests.** `no_page_is_served_while_homes_copy_from_a_restored_store…` and `no_page_is_short_after_all_crash_while_homes_copy_from_a_restored_keeper`, which fail on 7 and 6 of 9 seeds without it.

**Cost.** A few more beats and a save at each change of group. A keeper that returns late with a failed publish pays for it, and reads wait while that is copied. The saved state and a beat have new fields.

**Wrong at first.** The saved list outlived a change of group, after which such a store no longer announced itself. Reads then waited for it in vain.

## Waiting and fetching in vain

Both were **found by** reading, and then shown in the simulator.

| fault | fix | test |
|---|---|---|
| One of three former keepers was switched off while keepers copied. The other two brought everything, and reads stayed refused for all the time that had been paid for. | A lost claimant is not awaited once another with the very same digest has been merged. | `nobody_waits_for_a_former_keeper_that_is_switched_off…` |
| What did not fit the disk, or the claimant's allowance, was fetched again every 3 s: up to 610 MB in five minutes, for 6 MB of messages. | After such a refusal a merge fetches only once the log has more room, or after a wait that doubles from 2 s to an hour. | `keepers_do_not_fetch_again_and_again…` |

The first guess for the lost claimant was to let it go if its merge gave no message up. It failed when that store had come first, and so had had a merge to itself.

Digests are seldom unequal, but a late probe on two of the three is enough: 3 of 40 seeds of that meeting still waited, for the 30 s and the time that had been paid for.
Going by counts would let any other claimant end a wait that is needed. So a keeper now asks each claimant for its earlier groups, and does without it once all the others of those have been merged from.
Two of them hold whatever it acknowledged. The test is `nobody_waits_for_a_former_keeper_that_is_switched_off_once_another_has_brought_a_message_more`, and the cost one more question.

**Cost.** A handover that was short of allowance can wait up to an hour longer than it must.
