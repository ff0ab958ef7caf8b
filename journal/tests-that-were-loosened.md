# Tests that were deleted or loosened

Every test that lost a line between 4ed7657 and d4201c9 was compared with its old form, and so were four older cases. The old form was run wherever the difference could matter.

| test | what had happened | outcome |
|---|---|---|
| `a_relay_cannot_have_a_message_acknowledged_in_another_chapter` | deleted | Restored unchanged. |
| three tests of cursors from one keeper of three, or two of four | moved to groups of five | Restored in `readers/minorities.rs`, with partial pages. |
| `one_keeper_cannot_withhold_a_message` | deleted when a stream got one feed | The test was right. It is restored, and was failing at d4201c9. |
| the bound on repeats in `scenarios/laps.rs` | raised from none to the whole backlog, after two homes fail | The old bound was wrong. One home is then left that knows what was read, and to meet the bound a reader must take its word, with which a liar can hide a message. Repeats are allowed, and holes are not. After one failure the bound is still none without loss. |
| the trials' check of refusals | let a page be `Unconfirmed` beside two hurt stores | Needed: see [reading four keepers](reading-four-keepers.md). Eight scripted tests changed for the same reason, and ask for a whole partial page too. |
| the same check | let such a page run out of time, after seed 720827 failed | The test was right. That page was refused as unreachable after 8.5 s, with three keepers up throughout and four at the end. The excuse is gone. [The causes are fixed](refusals-beside-sound-keepers.md). |
| the turnover trial | emptied only founding stores | Needless: 800 seeds pass with the old choice, which is restored. |
| `no_page_says_expired_because_the_first_stores_began_with_their_clocks_ahead` | left out with its fix | Restored. |
| `one_stores_short_retention_makes_no_reader_hear_of_expiry` | no longer shortened the retention of a store that had run | That case is restored. |
| a fenced keeper's return, and three of four that all rebooted | asserted the wait that remains, or nothing | Both waits are needed, and each has a test that is expected to fail. |

## A second review

It covers d4201c9 to fdb2130, and looked again at the changes since 4ed7657. It was made by a model that wrote none of them, mostly by reading.

| test | what had happened | outcome |
|---|---|---|
| the turnover trial | let a store leave only if five that ran held spans, where five had had to stay. The first review missed this. | Needless: 420 seeds pass with the old rule, which is restored. |
| the trials' check of refusals | excused a store that had said it was waiting for 5 s after all were back | Needless, and undone. No further seed of 400 failed. |
| the trials' check of early expiry | counted a message's life from any write, even one that failed | A disk can now hang, so the sync is too late a start. It counts from when the first copy that was synced went to its disk. No further seed of 400 failed. |
| the trials' readers | drop their cursors in the first 15 s, and any hole from before is then forgiven | Looser than before. Only readers that are added for the purpose should do so. |
| the trials' check of a retry under a wrong time | owes it an answer only while every store is sound and honest | The old check was wrong: the promise says that such a retry needs all its keepers. Stores of other groups excuse it too, as in the other checks. |
| `the_seeds_that_failed_keep_every_promise` | came with a change of the trials' draws | Those seeds no longer replay their failures, so it is only twenty more seeds. |
| `no_page_is_served_though_that_copying_takes_minutes` | watches for 333 s, not 120 | Right. The island needs 200 s to give three homes a copy, and the old form always ended sooner, at a hole. |
| `a_failed_publish_in_a_closed_chapter_reaches_readers_though_its_node_has_restarted` | restarts the node a moment earlier | The old order passes too. |
| two tests of very late messages on streams | expect the ending after 1,000 s, not 400 | Stricter: see [a late retry](a-late-retry.md). |
| `a_flood_of_pointers_gets_quick_refusals…` | its pointers have an end | Right. Endless ones are now ignored, which `one_keepers_pointers_leave_a_topic_readable` shows. |
| `a_rare_founder_is_sought_but_only_nearby` | that founder's store is a home of eight groups, not three | Right: see [homes under two founders](homes-under-two-founders.md). |
| the ledger's minute before blame | runs from the first refusal | Right: the old test demanded [the bug](blaming-a-severed-relay.md). |
| a lost answer on the chat page, and a lapsed stamp in its client | expect "unconfirmed" | Right: the old tests took [an echo for a receipt](an-echo-is-no-receipt.md). |
| `changes_survive_restarts…`, `splits.rs`, the outages of `tools/check`, the tests of keys of retries | followed their code | As strict, or stricter. |

## A third review

It covers fdb2130 to cea9723, and was made by a model that wrote none of those changes.

| test | what had happened | outcome |
|---|---|---|
| `a_dead_keeper_and_one_other_fault_need_no_operator` | expects refused pages and a `give-up`, if a disk is lost before the dead keeper's messages are repaired | That is the recorded cost of [a fix](a-liar-beside-a-lost-disk.md). But it had also stopped asking for a publish and for ready fellows before the `give-up`. Both are restored, and pass. |
| two tests of a liar beside a lost disk | the third home returns after a minute | The same cost. Every page before then is still checked. |
| the trials' check of refusals | after a store had lost data beside another fault, excused any store that was not ready | Wider than that cost. Only a store that has lost data may now wait. Seeds 0 to 299 pass. It still need not have lost them just then. |
| the trials' check that no operator is needed | lets such a store wait for a destroyed one that was not excused | The same cost, and only for that reason in its health check. |
| `a_page_does_not_wait_to_ask_dead_keepers…` | reads a page first, by which its node learns of the deaths | An easier case. The old one passes, and is restored beside it as `a_nodes_first_page_after_keepers_die_does_not_wait_to_ask_them_about_a_late_message`. |
| the trials' readers | only those of one topic drop their cursors | Stricter than at fdb2130. That topic's earlier holes are still forgiven. |
| the trials' check of early expiry | counts from the first hand-over among the copies that were synced | Right: a disk that hangs syncs last what it was given first. |
| the turnover trial | leaves its address to an emptied store that never met the network | Right: nobody could have dialled it. |
| `a_node_forgets_the_chapters_whose_pointers_have_expired` | wants a bookmark in each of 59 seconds, where it took six samples | Right: the last sample lay beyond the retention of 60 s. |
| `without_three_copies_there_is_a_refusal_and_no_echo` | allows one notice after the refusal | Right: see [a refused message](a-refused-message-that-others-saw.md). An echo still fails it. |
| the clients' tests of a greeting that waited | two that agree no longer set the clock back | Right: the old tests demanded [the bug](a-greeting-that-waited.md). |
| `five_full_stores_are_ready…` | waited 660 s, after one seed had failed at 120 | Looser. The 120 s are restored, and pass since [a later fix](adding-to-full-stores.md#a-full-home-named-no-chapter) or by its shift of timing. |
| `three_of_four_that_were_stopped_cleanly…` | is expected to fail, unchanged. Its form with a reboot, and a test of the note in memory, are gone. | Right: [that fix is undone](clean-stops-beside-a-dead-store.md), and a reboot made no difference then. Today it passes, and only the form with a reboot is expected to fail. |
| `two_restored_stores_of_four…` | the fourth is excused first, and half the runs have no second stop | Right: three no longer go on without that, and it is the case that gave holes. |
| `one_machines_strangers_leave_places…`, `a_retry_from_before_the_upgrade…`, the clients' tests of repeats, `readers/anchors.rs`, the tests of offers, the store's model, the check with another network's folder | followed their code | As strict, or stricter. |

## The bench's `give-up`

Commit 57b3e24 was judged by a model that did not write it, by reading and by running the same faults with and without the `give-up`.

| test | what had happened | outcome |
|---|---|---|
| `the_bench_finds_no_violation_under_every_kind_of_fault` | the bench gives the destroyed store up after the traffic, if the emptied one names it. It did in 3 of 3 runs. | Somewhat looser than [that cost](a-liar-beside-a-lost-disk.md). Faults, seed and assertions are the same, and only such a wait sets it off. But a `give-up` ends every store's wait for the dead one, and comes before the checks of readiness and of three copies. So the test no longer shows that the other stores get ready and repair unaided. They do: in four networks with no `give-up`, only the emptied store waited, and every message was on three disks at 30 s. Checking both before the `give-up` would close the gap. |

The bench now does so: before it gives a store up, all others must be ready, and every acknowledged message on three disks within 20 s of the loss.

## The trials' check that no operator is needed

Two seeds on e089ff1 failed it, and the check was wrong in both.

| seed | what happened | why the wait is needed | the check now |
|---|---|---|---|
| 3001791 | One store was destroyed and excused. A second was destroyed, and a third lost power. | Four keepers were left, of which two could vouch. A twin of one may have written with the silent store and with a disk that the third has since lost. `after_a_second_death_one_power_cut…` shows the wait and its end. | An excusal covers one destroyed store, not two. |
| 3003817 | A store was destroyed, one was emptied and one stopped cleanly, just as large stores took more places. | A clean stop counts where the group has changed. The check knew only of joins and leaves. | Places count as a change too, among more than five stores. |

## The trials' last excuses

| excuse | now |
|---|---|
| The readers of one topic dropped their cursors, and their holes were forgiven. | No reader drops one. Four more come at any time of the faults, and are held to all that is sent after. |
| A store that had ever lost data could wait beside any other fault. | Only until it has been sound and ready again. |
| `expired` was checked only within a retention of the founding. | Also within one of when its reader was last at the end. A first cursor from too few keepers to be sure does not count as that: it leads further back (seed 4013360). |
| Only one store's clock stayed wrong beside a short retention. | Two do, where five stores or more stay. |
| `the_seeds_that_failed_keep_every_promise` replayed nothing. | It has the same seeds, and is named for what they are: `every_promise_holds_beside_more_liars`. The liars' cases are scripted in `readers/hiding.rs` and `readers/unsure.rs`. |

The check of early expiry was wrong about a write that survived a power cut unreported. It counted the message's life from the copy that repair made of it 20 s later. It now counts from the write whose date that copy has.

The check for reservations that are left behind was wrong about a delivery in a trial's last 40 s (seed 4007088). Its subscriber had the message already, and such a reservation lapses only after 40 s. If nothing else is outstanding, the trial now waits that long. One that is never released still fails it.

A new check holds readers to the failed publishes that history has. It is left out once two stores have been out at once, since about one such trial in 800 showed the miss of `readers_get_a_failed_publish_that_spreads_while_two_keepers_are_down`. That has since been mended, and the check is now made in every trial.

Beside a dead store among four and a liar, the trial gave the dead one up without asking whether the liar was the cause. In half of those seeds the liar now starts again as an honest store instead, and all must then be served with no operator.

## Changes that testers of the fixes have checked

| test | change | verdict |
|---|---|---|
| `naming_a_live_message_skips_nothing_though_one_part_of_the_stream_was_seconds_behind`, which was then expected to fail | At round trips of 600 ms it passes over a page that is refused for time, and looks on for a skip. | Looser, but no passing test took that path then. |
| `a_clients_publish_that_was_refused_for_the_clock…` | Like its neighbours, it now returns if libfaketime is missing. | CI installs that. |
| `a_node_expects_no_more…` | The expected value is divided by the weight that the node reports. | Looser: it takes that weight on trust. |
| `keepers_that_have_no_room_to_catch_up_take_pointers…` | It kills a store first, since otherwise no keeper is stuck any more. | It still fails without its fix. `a_keeper_with_no_room_to_catch_up_takes_pointers_to_chapters_while_all_keepers_are_up` covers a group that is all up. |

## A fourth review

It covers d9fea89 to 0db368a, and was made by a model that wrote none of those changes, by reading alone. `tools/check` did not change.
Most tests that were expected to fail lost only that mark, or gained cases. These are the rest, and the other tests that changed.

| test | what had happened | outcome |
|---|---|---|
| `streams_that_have_long_been_idle…` | clears the streams itself | It no longer shows the bug or the fix. The fix is real, and is tested in halves: the gateway's by `a_resumed_stream_that_has_long_been_quiet…`, the core's by `a_listener_whose_stream_was_open_and_quiet_for_a_retention_never_hears_expired` and `idle_streams_keep_only…`. On real processes, beside 176 idle streams, another resume worked after 21 minutes, and all their memory was back by 42. |
| `nobody_waits_for_a_former_keeper_that_is_switched_off…` | failed in 3 of 40 seeds, and moved from the simulator to the replica's tests | Looser. The wait that failed it is `nobody_waits_for_a_former_keeper_that_is_switched_off_once_another_has_brought_a_message_more`. But it asks only that keepers are ready, where it had asked for a whole page. |
| the five tests of failing seeds | deleted | The trials' draws changed, so they replay nothing. Each has a scripted test. One case stayed open for a while as `a_partial_page_over_chapters_is_whole_though_keepers_fall_silent_as_their_group_changes`, and one was answered by changing the check, in the next row. |
| the trials' check that no operator is needed | allows a wait after a second death, and where stores take places | Looser, for true reasons, and wider than those: it does not ask whether the two dead shared a group, or whether the places changed this one. |
| the trials' check of reservations | waits 42 s more | Right: a delivery's reservation lasts 40 s, and nothing else gets that time. Seed 8199, with only some kinds of fault, left one behind and was not traced. |
| the trials' check of early expiry | counts from the first write with a copy's date | Right: some disk must still have synced that date. |
| the trials' new checks of `expired` and of failed publishes | leave out unsure first cursors, and trials with two stores out | Stricter than before. Both excuses are real faults, which the README lists. |
| `a_node_expects_no_more…` | divides by the reported weight | Right: `small_keepers_lower_it_only…` fixes the weights, and `one_user_gets_half_of_what_three_small…` shows that the gateway applies them. |
| `publishes_that_fail_in_an_outage…` | its fake core says that a keeper may hold each | Right: the limit is the same, and `a_failed_publish_is_reported_as_kept…` shows that the real core says so. |
| `a_first_greeting_that_waited…` | its greeting was asked for, and waited 30 s | Right: the clients now ask, and `a_publish_keeps_its_order_with_others…` shows the whole. |
| the clients' tests of drift | only a greeting that was asked for sets the clock back | They followed [the fix](a-greeting-that-waited.md). |
| `a_stream_is_told_of_what_has_expired_while_its_process…` | the message may come, unless the reader is also cut off | Right: it may wait in the socket. Every case must still say `expired`. |
| `nor_does_a_snapshot_of_two_days_ago…` | deleted with [its fix](founding-once.md#a-disk-that-is-rolled-back-whole) | Right: that fix failed the outside check, and `nor_does_a_snapshot_after…` covers any age. |
| the simulator's readers | take a second `Subscribed` | Right. The trials resume from that cursor, so they check it. |
| the bench, the store's model, `however_late_a_message_comes…`, `catching_up_by_time…`, `two_members_whose_topics…`, the tests of relays, bursts and bundles | followed their code | As strict, or stricter. |

## Former keepers

| test | change | verdict |
|---|---|---|
| `nobody_waits_for_a_former_keeper_that_is_switched_off…` | Its form in the simulator, which asks for a whole page, is restored. The replica's form now also asks for three copies. | Stricter. |
| `former_keepers_that_bring_next_to_nothing…` | Its stores are of one or two families, where they were of three. The limits are the same. | The old test demanded pages with holes from three honest stores. That case now has the opposite test: see [the cost](merging-before-handover.md#readers-missed-what-was-merged-later). |

## Changes that came with the last failing seeds

| test | change | verdict |
|---|---|---|
| the trials' check of `expired` | It no longer excuses wrong clocks or a restart under a short retention. | Stricter. |
| the trials' check that no operator is needed | Only faults of stores that have kept one place with the dead one and the waiting one count. | Stricter. |
| the trials' operator | also gives up a dead store of four beside a liar, if the network has not settled in 45 s | Looser: the liar could keep silent, and two of four serve no page. |
| the trials' check of refusals | With two keepers out, a page may say `Full` as well as `Unconfirmed`. | Looser: that is the cause which a page gives for a full fourth keeper. |
| the rig of `streams::tests` | Its nodes start out knowing the retention. | It answers no read, and a node now [makes one](expired-in-vain.md) to learn that. The tests still allow none. |

## A fifth review

It covers all since 251dc86, with the two tables above, and was made by a model that wrote none of those changes, by reading alone.
`tools/check`, the lab's checker and the workloads did not change. Of the 14 tests that are no longer expected to fail, nine lost only that mark or gained cases. The other five come first.

| test | what had happened | outcome |
|---|---|---|
| `a_partial_page_over_chapters_is_whole_though_keepers_fall_silent_as_their_group_changes` | no longer counts a page that ends early and says `more` | Right: such a page has no hole, and must have exactly the newest messages. It does not read on from there. |
| `naming_a_live_message_skips_nothing_though_one_part_of_the_stream_was_seconds_behind` | unchanged, but it now passes by the path that skips refused pages | It would have passed if all were refused. About 4% are, and it now allows a tenth. |
| `many_unmet_partners_are_called…` | after a day its partners answer knocks | Right: the promise is about partners that can be reached. It no longer times the calls to silent ones, which `an_old_disks_checkpoints_agree_within_ten_seconds_of_a_heal_that_comes_days_after_the_start` does by their effect. |
| `sybils_that_serve_under_ever_new_keys…` | they have 1 or 32 addresses | Right: the rest is still expected to fail, today as `sybils_that_serve_from_ever_new_addresses…`. |
| `a_guest_expects_no_more…` | is handed the keeper's word, and must be within 30% in three cases | Stricter. `a_guest_learns_what…` shows that the word arrives. |
| `the_meeting_does_not_bring…` | allowed no old message on a stream, failed, and now allows two | **Bent.** The first form was right. [The cause](a-stream-at-a-meeting.md#one-old-message-now-and-then) has since been mended, and it allows none again. |
| `a_resumed_stream_reads_again…` | has no loss, eight seeds, and publishes 20 ms later | The old set-up was wrong: its two publishes raced the page. But **loss was also taken from the case that publishes nothing**, which had no race. That case is restored, and `under_loss_what_comes_meanwhile…` has the other under loss. Both pass. |
| `former_keepers_that_bring_next_to_nothing…` | its stores are of one or two families, not three | Looser, as a recorded cost. It and `…far_slower_than_the_rest` asked opposite things of the same three stores, and the hole was the worse. The limits are the same. |
| three tests of repeats in `readers/anchors.rs` | use the cursor of a reader that pages. With the other, over chapters, one allows 310 messages where it allowed 10. | Looser, as [a recorded cost](two-kinds-of-named-message.md). No test now bounds what a first `AFTER` repeats once a home has been away. |
| the trials' operator | gives up a dead store of four beside a liar | Needed, since the liar may keep silent. Wider than that: it does not ask whether the liar did, or whether the dead one was excused. |
| the trials' check of refusals | takes `Full` for `Unconfirmed` | Right: it excuses no page that it did not excuse under the other name. It does not check that a keeper is full. |
| the trials' checks of `expired`, and that no operator is needed | excuse less | Stricter than at 251dc86. |
| the rig of `streams::tests` | its nodes know the retention | Right: no assertion changed, and `a_fresh_stream_of_a_quiet_topic…` has a node that does not know it. |
| `a_second_keeper_is_given_up…` | asks the replica whether it is ready, not the node | Right: the node serves nothing while its fellows wait, and its health now [says so](health-while-pages-are-refused.md). The test asserts that too. |
| the marker's test, the store's model, the gateway's fake core, `estimates.rs`, `handoff.rs`, `withholding.rs`, `takers.rs` | followed their code | As strict, or stricter. |

## Changes since 1d39ab1

Testers of the fixes, who wrote none of them, checked the first three rows. **Nobody but their authors has checked the rest.**

| test | what had happened | outcome |
|---|---|---|
| `latest_looks_for_late_messages_anew…` | expects no named read, where it expected one | **Looser, and not restored.** The gateway's fake core has no laps, so no test fails if the gateway stops beginning them anew. |
| the trials | always check failed publishes. Beside a dead store of four, half the liars turn honest in place of a `give-up`. | Stricter. |
| `naming_a_message_gives_what_a_cut_off_chapter_took_however_long_the_stream_was_held_up`, and the tests that lost their mark with the heirs | no longer expected to fail | As strict, or stricter. |
| `former_keepers_that_bring_next_to_nothing…` | replaced by `posers_that_bring_next_to_nothing…`, with the same limits | The old test demanded pages with holes. The new one's first form failed, and is kept as `posers_that_meet_keepers_which_catch_up_stop_reads_only_briefly`. |
| `revoked_stores_bring_no_pointer…`, `stores_that_were_replaced_and_revoked_while_apart_bring_no_pointer` | a store's unsigned message in its own name is now taken | They followed [the fix](revoked-stores-with-the-last-copy.md). |
| `meeting_an_island_brings_the_rests_streams_not_one_old_message` | runs the three seeds of 100 that failed | It passes, and the bound beside it is back at none. |
| `two_new_disks_of_three…`, `mix_retentions`, the fuzz test's first seed | followed their fixes | Their authors hold them as strict. |

## A sixth review

It covers 04958a8 to 8e0f009, and was made by a model that wrote none of those changes. It went by reading, but where a row gives a run.
The simulator's tests of dead, slow and withholding peers, the trials' checks and the older workloads did not change. The tests that moved to `beyond_the_assumptions` have the same runs and expected panics.
The other tests that lost their mark changed at most their set-up, but for the first row.

### Found looser, and restored

| test | what had happened | outcome |
|---|---|---|
| `what_a_home_has_missed_in_a_long_cut_before_the_named_message_is_not_skipped`, and four more in `undated.rs` and `named.rs` | A message that the channel had shown no longer counted as skipped. Run with the old demand, all five failed: the live stream was passing them. | Each now also names an echo on a channel that has shown nothing, and must be given the message. |
| `nor_on_a_topic_with_chapters` | became `an_old_message_is_not_repeated…`, which could find no skip | It has that demand too. |
| `an_answer_that_begins_afresh…` | expected the same with and without `afresh` | `only_a_cursor_that_begins_afresh…` tells them apart again. |
| `history_is_read_from_any_point_through_any_node` | Its reader joined before the messages. | A newcomer asks `AFTER` and `LATEST` too. |
| `repair_does_not_let_one_topic_fill_a_disk` | With allowances its taker is now stopped at 5%, so nothing crowded the disk. | A giver must meet the old bounds. |
| `a_long_wait_brings_patience_for_a_while` | deleted with its mechanism | `a_node_that_waits_for_its_own_cpu…` tests the effect. |
| `packets_a_publish_have_not_grown_by_a_twentieth` | Its base went from 83.2 to 85.6 after a change that cost packets. Steps like that would never fail it. | The base is 83.2 again. The run gives 85.9, and the limit is 87.4. |

### Still looser

| test | what had happened | verdict |
|---|---|---|
| `catching_up_gives_what_was_stamped_before…`, `catching_up_by_time…`, and the simulator's readers that name a message | They join first. | One who was not joined on that node got the late messages, and now gets a warning. That is the cost of [the trail](a-trail-for-irc.md). Two new tests, `naming_a_fast_message_seen_elsewhere…`, showed a skip with no warning. Neither is expected to fail today. |
| `what_keepers_have_copied_since_the_named_message…` | Its bound of 3 s moved from the first answer to the next. | A run showed first answers that repeat up to 17 s. They are now bounded at 20 s, which is fitted to that run. The old bound was for one who had the message from history. |
| `one_keeper_alone_can_spare_no_span_nor_keep_four_from_sparing_one` | deleted with its mechanism | `new_stores_spare_no_span…` stays. No successor was found for the second half: one source's outline can bring a warning in vain. |
| `a_network_that_an_earlier_release_ran…` | Its admin shows the node's files as well as the token. | It follows the design: a lone node cannot read its revocations. |
| `creditors_come_first` | After a pause the creditor makes up 0.1 s, not 1 s. | A gentler load, and right: the old burst took nearly all of the store's patience by itself. A run under 90% of the rate now fails. |
| `cheats_are_refused` | A non-signer may be held in place of being counted. | Right. But one poll is enough to show that it got no more. |
| `cheats_get_little` | A taker counts from 2.5% of a disk, not from its first refusal. | Right, as that is the documented gift, and a taker that is never refused now counts. But one record's share fell from 0.57% to 0.04%. |

### As strict, or rightly gone

| test | what had happened |
|---|---|
| the replays of seeds 9504761, 9506203 and 9501341 | They are the scripts `a_newcomer_dates_no_copy_by_one_fellows_wild_count`, `a_failed_publish_is_carried_home_though_a_liar…` and `a_cursor_gets_a_failed_publish_that_spreads_while…`. |
| `a_message_that_only_a_cut_off_keeper_has_shown_can_be_named` | Deleted. `nothing_is_skipped_for_a_message_that_only_a_cut_off_keeper_had` has that case. |
| `a_reader_that_names_a_message_asks_about_a_copy…` | Deleted with wary cursors. `what_came_late_is_given_though_only_copies…` tests the effect. |
| `one_keeper_of_three_cannot_make_a_fresh_cursor_say_expired_though_only_two_are_read`, `a_step_of_the_arrival_clock…` | They publish a message, since they had demanded `expired` of an empty topic. |
| `a_cursor_gets_one_whose_keeper_was_never_cut_off…` | Repair is held back, or the message would spread before the disks are lost. |
| the gateway's tests of memory and turns, and its fake core | Their set-up defeats the sharing of streams and reads. The limits are the same. |
| `work_that_meets_queues_earns_no_retries` | It allows 38 retries, not 48. |
| the simulator's transport | It keeps a link on which anything comes for 8 s, as the real one now does. A silent one still ends after 2 s. |
| the liars, the fuzzer, `false_tips_without_end…`, the store's model, the replica's harness, and the tests of formats and cursors | They followed their code. |
| every other name that is gone | renamed |

### Passing, but with little to spare

These are their author's findings, and were not run again.

- `keepers_that_fail_in_the_middle…` failed for a while and passes unchanged, probably by chance: 1 run of 320 repeats a whole backlog. The cause is unknown.
- The test of a burst allows 3 s, and one of three other seeds took 5.5.
- Seed 38004253 is mended, and has no test.

## A seventh review

It covers e1a0f598 to 82edb626, and was made by a model that wrote none of those changes, by reading alone. The workloads, the trials' checks and the limit on packets did not change.

**Found looser, and restored.**

- A simulated stop [no longer marks the folder](a-stop-is-a-pause.md), so at least eight tests lost a case, most with no line changed. `a_store_does_not_resume_from_the_folder_of_another` no longer tried to resume.
  Three of four that reboot beside a dead store still wait, and again have a test that is expected to fail.
- The rooms' browser tests gave every user a higher rate than the default.
- The test of a new member at 600 ms waived its bound of 20 refusals after a slow join, and allowed `Unsettled` in every run.

| still looser | what had happened | verdict |
|---|---|---|
| `a_new_member_at_600_ms_refuses_only_publishes_whose_time_runs_out_during_its_probation` | It allows `Unsettled` where the first publish is served after 6 s. | Right: that [is then the cause](a-new-member-on-a-long-link.md#probation-cost-more-than-it-lasted). It has 40 seeds for 10, and allows no refusal before the deadline. |
| `a_taker_gets_under_five_percent…` | The cut-off need no longer come within 120 s. | Right: [an allowance is in bytes](a-taker-that-was-cut-off-later.md). Other nodes may now send 2%, not 5%. |
| `one_keeper_cannot_withhold_a_message_while_the_entry_that_passes_tips_on_is_dead` | It is expected to fail. Its one seed began to pass, and it now runs four. | One failing seed is enough. Why that seed passes was not traced. |
| `waiting_for_the_cpu_ends_ease…` | A node that waits for its CPU may send 32 copies a second, where it sent none. | It follows the design. |
| `a_message_is_one_publish…` | 117 bytes, not 116 | It follows the format. |
| `an_irc_client_is_put_in_its_rooms…` | It waits for the first message before it sends the second. | Right: a node now shows a room in the order of arrival. |
| other simulated stops | Unless a test asks for the marker, its stores start from the note in memory. Half of the trials' stops are marked, and none of the turnover trial's. | That is what a real stop does now, but starts from a marker get fewer runs. |

## The review of the changes since 73d21233

It covers all up to 378000fb, and was made by reading, by a model that wrote none of those changes but the last table's.
**No older test was bent, so none is restored.** None was deleted without a successor, given another seed, or newly marked. The older workloads and the limits on packets and on a burst did not change.

| test | what had happened | verdict |
|---|---|---|
| `only_a_message_that_came_before_its_time…` | replaced by `only_a_message_that_a_fast_clock…` | Right: the old test demanded [the bug](a-trail-for-irc.md). Doubt now lasts longer, and both its ends are tested. |
| `a_fast_message_that_comes_only_after…` | no longer expected to fail | Stricter. |
| `a_resumed_stream_reads_again…` | replaced by `a_resumed_stream_gets_what_it_missed…` | Stricter: the same messages, with no second read. |
| `no_fault_at_any_step_of_any_change…` | no longer ignored, and tries one step of each change unless `SEED` is set | More than ran before, but less than its name says: 28 cases of 1,176. |
| `pages_that_the_core_never_answers…` | its pages differ, so that they share no read | As strict. No test has a user leave a shared page that hangs. |
| `an_organiser_makes_and_moderates…` | uses `INVITE` and `JOIN` | It follows the design, and no longer invites through RoomServ. |
| `the_window_opens_on_a_quick_line…` | 2 pieces on a slow line, not 3 | It follows the design, and is as exact. |
| `senders_who_retry…`, `learns_of_a_late_message`, `a_store_does_not_resume_from_the_folder…`, `the_example_alerts…`, the simulator's liar | demand more | Stricter. |
| the tests of the gate, read marks, tallies, `REDACT`, shipped workloads and the transport | followed their code | As strict. |

**New tests.** Each asserts something, but for one that is ignored and prints a figure. These are weaker than they look:

- `two_stopped_stores_that_wrote_elsewhere…` [missed a way](a-stop-is-a-pause.md#among-four-it-is) that gives a hole.
- The bounds of `one_core_sends_a_long_train…` were widened after it failed. A turn with no quantum would still break them.
- The community bench first counted a resumed stream's repeats as violations, and now only reports them. The manual allows them, but nothing bounds them.
- The unchanged test of a burst passes again after [the system was tuned against it](after-a-burst.md). Seed 18 still takes twice its limit, as it did before.

**Nobody but their author has checked these.**

| test | what had happened |
|---|---|
| three tests named `a_wild_try_is…` | They expect [the new refusal](a-void-try-that-came-back.md#that-fix-refused-far-too-much) in place of `BadClock`. |
| the trials' check of refusals | It allows that refusal where it allowed `BadClock`: for a retry under a wrong time. So no trial finds one that is needless. |

## The review of the changes since c7d9d2b6

It covers 73d21233 to eced9fe1, and was made by a model that wrote none of those changes but the narrowing below. It went by reading, but where a run is given.
The rows that only their author had checked, just above, are as described.

**One check was loosened.** After a seed had failed, the trials excused any violation for 42 s more, if the network had once served and its ring had grown since.
[The diagnosis is right](a-pause-taken-for-a-stall.md), but the excuse was too wide. It now covers only refusals and unready stores, within 10 s of a look at which the network served. That is still looser than before, and nobody else has checked it.

| test | what had happened | verdict |
|---|---|---|
| the bench's and the trials' checkers | [share their rules](one-set-of-rules.md) | Stricter: an acknowledgement may name no false or repeated store, and a trial's last read is checked for order. |
| `a_reader_that_names_a_live_message…` | Its traffic no longer had one message overtake another, so a script now does. | As strict: the seeds, the traffic and the assertions are the same. |
| `a_flood_of_requests_from_one_node…` | Repeats are now listed once, so it also invites to 250 rooms. | As strict. |
| `an_https_webhook_needs_a_trusted_certificate…` | Every failed connection's text now has the word that it waits for. | As strict: it finds the cause in the log. |
| `a_message_does_not_overtake_its_senders_last…`, the two tests of a lap that loses a keeper, and those of revocations and sleep | share their steps | As strict. |
| `a_private_message_goes_to_the_new_user…`, the test of the npm package, and those no longer expected to fail | get less help | Stricter. |
| three ignored tests of `membership` | became an example | They asserted nothing. The example has no run of 600 stores. |
| `tools/check`, and every other name that is gone | renamed | As strict. |

**Expected failures.** The 19 that the simulator had gained by f47ec18f were run, and each fails for its stated reason. The rest were only read.

**Weaker than it looks.** `a_cursor_that_a_power_cut_took…` drops only a transaction that was not committed, so no test failed if the timeline stopped syncing. That has [been mended](fixes-of-rooms-applied-again.md).

**Found in the product, and mended by its authors.**

- An IRC client that had been told once of a room's old messages was not told of later ones. A new device with a revoked one's name got its trail.
- A subscription's `problem` told closed ports from open ones.
- With one sender three minutes fast, a newcomer was shown a deleted message for 306 s once its deletion had expired. Before rooms asked the network, a like run gave 22 s.

**Wrong guess:** that a restarted home, which now claims to have held everything for less long, would let readers miss an island's messages. In 24 runs with all the rest restarted at the meeting, none did.

## The review of the changes since 244e1f9b

It covers 244e1f9b to d7573518, and ae9c34e8, and was made by a model that wrote none of them. It went by reading alone, and left out the new tests in `readers/patience.rs` and `own_clock.rs`.

| test | what had happened | verdict |
|---|---|---|
| `…forgot_without_a_note` | Its stores now start from the format of 0.2.0, not from today's with the note cut out. | A justified set-up, with the same assertion. The old one stood for a store that an unreleased build had upgraded, which is not mended. |
| `a_reader_is_told_once…` | One cursor's warning is demanded 10 s later. | Its timing changed, rightly: nothing was lost at the old time, and it now demands both messages then. |
| `past_a_hundredth_of_the_cap…` | A note has one more field. | As strict: all three are compared exactly. |
| `a_message_is_hidden_on_time…` | Five notes take 278 bytes, not 237. | Still exact: 8 more for each note, and 1 for their floor. |
| `an_outline_stays_short…` | Its bound is the product's, which rose from 64 to 2,048 parts. | Weaker on joining: 2 cases have more parts than the bound, where about 400 had. A new test adds one. |
| the other tests no longer expected to fail | lost only that mark | Stricter. |
| the trials' excuse for growth | covers only catch-ups, within 3 s of a new place | Narrower in what it excuses, but still looser than having none. |
| the trials' record of a loss | is no longer dropped because an earlier fault is over | It excuses more waits, rightly: the loss was real. |
| the golden bytes | were written anew | They no longer pinned the wire of 244e1f9b. That was undone, and [releases are now pinned for good](released-formats-are-pinned.md). |

**Found in the product.** That work was taken back. It returned without these faults, in [the notes](notes-that-clear-more.md) and [the rooms](fixes-of-rooms-applied-again.md).

- `Expired`, `Outline` and `Question::Expired` changed their bytes under the same protocol number. A node of 244e1f9b links, but the two cannot read each other's notes, in a page or at the end of a catch-up.
- `Expired` is also in the log's manifest, its notes and the saved floors. Those of 244e1f9b do not decode, and its manifest counts as damaged.
- Levels of notification that 244e1f9b saved are not carried over.
- The command line says "removed" of a room that its user has left.

Among nodes of one build, no new way was found to lose a message, hide an expiry, double a retry or panic.

## Backups in an idle room

`an_idle_room_of_ten_nodes…` met its 40 publishes a retention only because backups were never renewed (N28). That limit, and its 25,000 bytes, now cover the log alone. All other publishes must be the accounts' backups: at most 20, and 5,000 bytes.

## Guards that a review found too weak

A model that had written none of them read the guards that came after 0.3.0.

| guard | what was weak | outcome |
|---|---|---|
| `.ci/run` | A lane that was killed left no line, and the run passed. | Each part needs a line. |
| the golden bytes | Any value could move into any list or field. The two files that 0.3.0 came with were replaced. | The one variant that grew is named. The files are back and checked, beside the new ones. |
| `restore_meets_hot_journal` | dropped, since the new format has no journal | Restored: the killed node is 0.3.0. |
| `failed_sign_up_burns_link` | failed writes stood in for a full disk | `failed_sign_up_on_full_disk` has the full disk again. |
| mended cases that need a race | One could lose it in every run. | It is set up again, and six losses fail the run. `removal_in_a_partition` now spreads its removals around the cut. |

## The review of the changes since 3f248449

It was made by a model that wrote none of them, and ran the old forms unless a row says otherwise.

| test | what had happened | outcome |
|---|---|---|
| `full_lines.rs` | A freeloader's bound went from 20,000 to 32,000, the line changed, and the honest relay's messages became smaller. | The three old tests are back beside the new ones, and pass. |
| `aftermath.rs` | Recovery got six minutes for four. | Both passed with four at 4562bd86. Among later fixes, the pause left 139 streams interrupted by then. At c3a61e8f it passes again, so both have four. Neither change was traced, and the margin is thin. |
| the lab's adversaries | They disregard a full line. | Right for cheats, whose load is thus what it was. But `full_lines.rs` took a taker for the unchanged core, which it then no longer ran. It now runs both. |
| `publishes_that_wait_their_turn…` | Bursts of 50 became bursts of 20. | A later fix brought that bug back, in place of refusals. The old case stands unchanged as `…than_fit_one_bundle`, and is a known issue. |
| `long_log_cannot_be_joined`, `refused_join_reads_for_free` | Their rows got more `seconds`. | No bound of a test: the scripts did not change, and run for longer when no bug ends them. |
| `slow_sync_caps_writes` | Its data is in memory. | Looser by the disk's own time, so `--slower` now runs too, with 100 ms more. The old form passed when it ran alone. |
| `latest_looks_for_late_messages_anew…` | No test failed if the gateway went on with a lap. | Restored: the fake core has laps, and the test fails without `afresh`. |
| `old_node_goes_on_notifying` | It took a documented request for a wrong notification, even in its control. | As strict: it wants exactly one such request, and nothing else. Read only. |
| `a_damaged_timeline_stops_only_rooms…` | It demanded the bug. | As strict: its assertions hold for a later release's file, and its fault must now be mended unaided. Read only. |
| `a_revocation_is_confirmed_only_once…`, two of `new_stores_wait_for_revoked_ones…` | They relied on a cut-off node taking a revocation. | As strict: the same states are reached another way, with the same assertions. Read only. |
| `one_who_has_left_a_private_room_after_his_removal…` | It demanded the bug. | Stricter. Read only. |
| `revoke_half_through_each_relay` | It waits for three confirmations. | It had assumed them, and now asserts them. Read only. |
| `on_a_full_line_uploads_yield_to_a_proof…` | After its first run, this new test's proof moved from 1 s to 5 s. | Easier than its first form: it does not cover a link's first window, which is already in flight. Not run. |
| `replies_edits_and_reactions…` | It demanded that an edit which mentions its reader lack their nick. | As exact, with the nick. Read only. |
| two tests of `room-unsent`, and one each of `unsent` and `reading` | They had gained waits for the other tab, a weaker precondition, and a check that passed at its first look. | Restored by another model, which ran them. |

**Not restored.** `one_core_sends_a_long_train…` sends 23 kB in its first turn, where its first bound was 19: a link's last share may pass the quantum.
The first answer of `what_keepers_have_copied…` may still repeat 20 s, and the trials keep their excuses. Three tests are too long to run whole each time.
The tests of clocks now fail if libfaketime is missing.
