# Known issues that had no test

The README listed some thirty faults that had been seen once or only reasoned. A model that had written none of that code tried to make each show.
Most now have a test that is expected to fail. Three were mended: [a missed retry](a-retry-after-a-copy.md), [IRC's history](a-millisecond-after-a-fast-clock.md) and [its lists](irc-lists-without-rooms.md).

## Taken off the list

| claim | what a test showed |
|---|---|
| One whom a failed `undo` brings back lacks history for 30 s. | That time passes before he is back. His node then lacks it for 0.4 s, and a page waits for it (`…gets_no_page_without_the_history`). |
| A keeper that steps the arrival clock makes cursors expire two days early. | Keepers have since come to save the last reading before a step. Cursors lasted, also through 59 steps (`…however_often_a_keeper_steps_the_clock`). |
| A member splits the directory with two listings whose digests collide (K98). | That had been [mended](colliding-digests.md) before 0.3.0 (`directories_that_were_made_to_have_one_version…`). |
| A keeper that lists nothing, and says that there is more, makes pages short (K101). | Readers set such a keeper aside. All ten pages were full (`…makes_no_page_short`). |
| A fellow uses up the memory for feeds. | It is refused at its share, and others' streams still start (`a_fellow_cannot_open_feeds_without_end`). |

## Tried, and not shown

These stay listed as suspected, since one try proves little.

| claim | the try |
|---|---|
| A crowd that resumes gets others' publishes refused. | 1,500 users resumed 30,000 topics on three cores, once beside a compiler. None of 262 publishes was refused. |
| A false date hides a message, beside a spare on an old disk. | The cursor got it (`…though_a_spare_has_an_old_disk`), and beside a full spare too (`…though_a_spare_is_full`). One that is new to the group was not tried. |
| A keeper that is new to its group dies just before the switch. | Each of seven stores lost power half a second before a leave, a join, a displacement and a vote. No request was refused in those 28 runs. |
| A burst to one keeper takes three allowances of disk. | At 20 and 100 a second it got under 5% of a disk. But that cheat wraps the honest core, which slows down when it gets no answers. |

The faults that were seen once and left no trace were not tried. Nor was a purge of over 9 s, which takes far more messages than CI has time to send.

**Wrong guess:** that the Python client could show an old stamp after a step of the clock. It stamps nothing, so the script uses the TypeScript one.

## A second try

Another model went through what was left. These now have tests that are expected to fail. **No fix was tried for any.** The scripts pass with `--control`.

| fault | what made it show | test |
|---|---|---|
| A stream swaps two messages. | The first try had a home lack the *first* message, which the second then names as a straggler. A home must miss the *second*, and the spare that takes it be read 250 ms after the homes. At 2 s nothing showed. | `…while_it_reads_history` |
| A cursor skips a hidden chapter (K147). | The partial page must be cut short, and know of another chapter. With none its cursor is the home's, and claims nothing. It passes with a right clock. | `…leads_to_a_hidden_chapter…` |
| A store makes cursors repeat (K101). | It imports a chapter's message as one of the home's. A request that is changed on its way out fails its proof. | `…carries_a_timely_message_home…` |
| A store that feigns a full disk is not blamed (K99). | The first try asked only for three other copies, which repair makes. | `…is_blamed_though_it_says…` |
| A revocation holds streams up (K68). | Of 20 that began with it, three were refused and one was interrupted. Two revocations together refused 163 of 800 requests. | `…held_up_while_a_store_is_revoked`, `…are_revoked_together` |
| Observers give a false address (K92). | One does if no other is up, and so do five liars among six. Three among six did not, in six tries: a store asks only four. | `…a_store_a_false_address`, `…give_it_a_false_address` |
| All stores move at once (K61). | They had not met after ten minutes. | `…all_move_at_once` |
| A taker fills a small disk. | Two of four large keepers die, and the small one gets 30% of its disk. | `…stands_in_for_a_large_one` |
| `subscribed` takes over 10 s. | The first 64 reads take all their time. | `each_of_a_crowd_of_resumes…` |
| A moved room swaps messages. | Its old topic has 50,000 entries to read. | `…takes_over_a_minute_to_read` |
| A send passes an earlier one, or a retry gets another time. | The earlier one stands behind 3,000 that the node must read again. | `own_send_passes_unread_own` |
| Seven more of rooms | Each showed as it had been reasoned. | `leavers_edit…`, `leavers_reaction…`, `retried_send_gets_earlier_time --far`, `old_node_leaves…`, `renamed_admin_loses_rooms_in…`, `an_undo_withdraws_any…`, `…late_first_try_from_before_a_restart` |

`a_large_expiry…` shows only that 2,000 messages go in one turn, and does not time it.

## Exceptions that became known issues

The documents had taken some open bugs in as limits of their promises. Those promises have their wording back, and the README has the bugs:

- all of "Beyond the assumptions", whose tests stay in modules of that name;
- that a liar counts among the two keepers that may lose data (`a_liar_hides_nothing_though…`). With the last copy at the liar, no reader can tell that there was a message;
- an account that both ends lose, a retry's time, a late message that counts as read, a moderator who steps down, and an import that takes an hour.
