# Failing tests that lie beyond the assumptions

**Problem.** Of the tests that were expected to fail at 04958a8, a review held that 24 could not pass with three copies among five keepers and no consensus.
They stood among the open bugs, so each round of fixes tried them again, and added a mechanism. The review's arguments came from reading alone.

**Method.** Somebody who wrote none of the arguments tried to refute each: does the run really break an assumption, or would passing really harm a run that is allowed?
That too was by reading, except where a run is named. Tests have their names of 04958a8 here.

## Two arguments fell

Both tests stay where they were, as open bugs. Neither loses a message.

**`an_eviction_outlasts_voters_that_are_revoked_before_others_see_it`.** The argument was that nothing shows when a record was signed. But the test revokes through node 0, which has all three ballots,
and the `revoke` command already talks to a node. A revocation that named by hash the ballots that it leaves standing would show that they came first. The revoker gains no power, since it could have left the voter alone.
It needs a new kind of revocation, and was not built. A limit remains only where the revoker's node has not seen the votes.

**`three_of_four_that_were_stopped_cleanly_do_not_wait_for_the_dead_one`.** The argument was that a restore leaves the same bytes. It leaves the same folders, but not the same note in memory, and the run loses no data.

| run among four stores, of which one is dead; five seeds each | result |
|---|---|
| the other three are stopped and started | all five wait |
| they are killed and started | all five serve |
| two are killed, copies of them acknowledge a message elsewhere with the third, and the originals start beside the one that was dead | all five refuse, with no hole |

So a clean stop is served worse than a crash. The cause is its marker, which can be copied, and so must end the store's life. A stop that left none would pass, but a stop and a reboot would then count as a power cut.
That is a trade-off, and no limit. Trusting the note while also leaving the marker [gave holes](clean-stops-beside-a-dead-store.md).

## The others stand

| test | the attempt | verdict |
|---|---|---|
| `they_do_so_though_all_the_rest_have_restarted_since` | Save since when the network has had five stores. A stale time only makes a cursor start again. | Three disks went back, so it is beyond the assumptions. But it is not impossible: this would probably pass, at the price of whole histories repeated in allowed runs. |
| `they_do_so_from_an_island_of_five` | Name the group in each cursor. | Five disks went back. It would tell the reader later, and the island's pages would still have had holes. |
| `nor_if_they_took_over_while_apart` | Wait for any three that claim the span. | Three disks went back, and any member could then stop a topic. |
| the four of `regrouping/revoked.rs` | None but against the argument as stated. | Three disks went back, and to take a revoked store's word is to undo its revocation. `import` has a member vouch for the messages. |
| `one_that_lies_to_its_fellows_too_hides_nothing_beside_a_disk_that_is_a_moment_old` | Count each start without a note as lost data. That [was tried](a-liar-beside-a-lost-disk.md). | Stands. **Counting a liar among the two losses does not cover it:** the liar and the old disk are two, and the third holder is only down. The guarantees must name the case. A new test shows that the message is served once that holder is back. |
| `one_of_only_two_keepers_in_reach_makes_no_cursor_expire` | Believe the one that denies an expiry. | Stands. A liar could then hide a true one. |
| `streams_and_cursors_get_what_is_past_the_limits_on_carrying` | Carry all. | Stands. `a_member_cannot_have_keepers_carry_much` demands at most 6 of the very run of which this demands 20. |
| `an_admin_token_that_an_earlier_release_replaced_stays_out` | Refuse each token that this release did not make. | Stands. That would refuse every admin token in use at the upgrade, and those written by hand. |
| `no_listed_store_can_bring_in_what_a_revoked_operator_signs` | Name the listings in the revocation, as above. | Stands, for a further reason. That would pass, but erase a true listing that the revoker had not seen, whose store may hold messages. A lost ballot costs only a second vote. |
| `a_store_that_loses_its_disk_just_after_a_fellow_died_needs_no_operator` | Refill from the one home that is left. | Stands. It may be a liar, and a liar and an empty disk are two losses, which is allowed. |
| `three_ready_keepers_take_publishes_though_one_of_them_was_fenced` | Let two fellows save its return. | Stands. [Both may then lose their disks](a-fenced-store-returns.md). |
| `so_are_three` | Let two operators' votes do after `give-up`. | Stands, for another reason. The run with the same bytes has three keepers collude, which is not allowed either. But three stores that are given up are three losses. |
| `a_dead_store_is_voted_out_though_nobody_has_room_for_its_share` | Be ready with two copies. | Stands. Two more losses are allowed after a repair, and could take both. |
| `so_do_sybils_with_ever_new_addresses` | Keep part of the pool back. | Stands. The honest stranger's call differs from a sybil's in nothing but its turn. |
| `any_number_of_takers_that_founders_invite_leave_a_newcomer_a_gift` | Smaller gifts. | Stands, for another reason. These identities are not free, since founders invite them. But 201 gifts of a thousandth are more than the pool's sixth. |
| `a_strangers_debt_outlasts_any_number_of_greater_ones` | Stop signing with strangers once the list is full. | Stands. 4,096 keys would close a node for good. The second promise holds in that the stranger still has the checkpoint, which is adopted if shown. |
| `an_honest_user_hears_of_no_debt_though_most_neighbours_lie` | Believe the node's own ledger. | Stands. A cheat's core [gets the same frames](whose-debt.md), and here three of five keepers collude. |
| `a_store_that_discards_is_replaced_though_it_fetches_whatever_it_is_asked_for` | Time the audit, or have the lender report the fetch. | Stands. The test's fetch takes no time, and a real one can pose as any reader. |
| `the_homes_of_every_group_are_under_two_founders_however_few_stores_the_others_have` | Put a rare store in every group. | It would pass, and 60 stores would hold what two can. A limit of room. |

## Where they are

Deleting them would hide a change in how they fail, and so would `#[ignore]`. They still run with their bodies unchanged, in modules named `beyond_the_assumptions`, so `cargo test beyond_the_assumptions` runs just them.
Most fixtures are private to one file, so most of those modules end that file. Each test's comment names a passing test of the bound that does hold.

The guarantees listed them as exceptions for a while. They are [known issues again](known-issues-that-had-no-test.md#exceptions-that-became-known-issues).
