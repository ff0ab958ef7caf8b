# What is left of the eleven groups

The losses and wrong answers of 0.4.0 were sorted into eleven groups by cause, which named 50 tests. Each was looked up again by its name: 41 are mended, 3 were replaced, and 6 are still expected to fail.

| group | still expected to fail | the attempt | told in |
|---|---|---|---|
| 1 A restored log | none | | |
| 2 A checkpoint has two copies | none | | |
| 3 Order rests on waits | none | | |
| 4 Clients choose times | none | | |
| 5 Restores are guessed | none | | |
| 6 Rooms' follow-up | none | | |
| 7 The node answers while unsure | `lost_sign_up_burns_link` | The token follows from the code and the name. The case passes, and eight who race for three uses all get a token, the same one. | below |
| | `a_cursor_from_just_after_a_burst…` | An inherited note is judged by its keeper's mark. The test passes, and a real loss goes untold. | [notes](notes-that-clear-more.md#a-burst-just-before-the-cursor-after-a-refill) |
| | `a_message_that_is_later_than_the_archive…` | The stream gives it. The test passes, and three others get a message twice. | [once only](one-stream-once.md#why-a-message-beyond-the-archive-must-end-a-stream) |
| | `one_who_joins_without_catching_up…` | No warning where the trail has the message. The test passes, and two others skip one in silence. | [IRC](what-irc-cannot-tell.md#a-warning-in-vain-k34) |
| 8 A chapter takes writes after it closes | `…past_the_limits_on_carrying` | No limit. The test passes, and one store has its fellows carry all 20 of its large messages, where 6 are allowed. | below |
| 9 Arrivals and cursors | none | | |
| 10 An account is its key | none | | |
| 11 Data of 0.3.0 | `old_export_loses_to_backup` | The export wins. The case passes, and an older export then undoes a later rename. | below |

The three that were replaced tested mechanisms that are gone. `a_try_that_was_called_void…loses_its_disk` became `a_refused_try_is_one_message…loses_its_disk`. Two of group 5, on a folder that was left and a disk that was rolled back, went with [the users' log](the-users-log.md).

## Three attempts

The commit "Try the plain answers to three open bugs" has them, and the next takes them back. Each was run once, against its own test and the opposite one. They are the plainest answers, and they confirm what [had been reasoned](a-second-look-at-known-losses.md#those-that-stay): each trades one wrong answer for another.

- **The sign-up.** Whoever has the link and knows a name gets that account.
- **Carrying.** The two tests are one scenario with opposite demands, since the honest failure and the abuse leave the same copies. To charge the origin instead was not built: a store could then have each of an honest origin's messages carried home at its cost.
- **The export.** Its case got a mode `--stale` for this, which passes without the change.

## Narrower forms that are open

Mending a group's tests left these behind, which are expected to fail too.

| group | test | attempt |
|---|---|---|
| 1 | `power_cut_takes_the_logs_end` | Not attempted. [On paper](a-second-look-at-known-losses.md#those-that-stay) it takes two syncs in a row for each publish. |
| 2 | `…though_no_copy_has_arrived`, `…though_one_is_a_stranger`, `…its_disk_with_all_its_custodians`, `…wait_seconds_for_the_cpu` | Not attempted here. See [custodians](checkpoints-have-custodians.md). |
| 3 | `a_slow_first_page…`, `…soon_after_each_slow_page…` | [Four changes](the-origin-says-what-has-failed.md#readers-that-leave-with-their-first-page), of which two were kept. |
| 4 | `…not_repeated_though_the_root_is_down` | Not attempted. [On paper](the-origin-says-what-has-failed.md#repeats-after-a-keeper-fails) it would lose the retries of 0.4.0. |
| 5 | `forgotten_log_revives_access --keyless --rolled-back` | Not attempted. Its files are those of an upgrade. |
| 9 | `pages_have_no_hole_while_unknown_successors…`, `…do_not_repeat_a_whole_backlog` | Not attempted here. The second needs one keeper's word to be enough, which a liar could use to hide messages. |
| 10 | `a_thief_is_shut_out…` | Not attempted. [It takes a second secret](what-rooms-cannot-mend.md#a-key-cannot-be-replaced-k44). |
| 7 | `…dead_keepers_is_refused_for_load`, `…seventeen_moves…` | Not attempted. The first names a false cause, and the second is late. Neither loses anything. |

## Fresh seeds

**The aim was 2,000 without a failure, and it is missed.** Each range is given with its last seed.

| commit | seeds | failed |
|---|---|---|
| 156f5089 | 961: 88000000 to 88000060, and 88000100 to 88000999 | 88000012 |
| bda6462f | 240: 88100000 to 88100239 | 88100202 |
| bda6462f, trials of rooms | 120: 880000 to 880119 | none |
| 1ae17828 | 480: 88200000 to 88200479 | 88200083, 88200251, 88200322, 88200337 |
| 1ae17828, `--chatty` | 60: 88300000 to 88300059 | 88300008, 88300029, 88300032, 88300039 |
| c17061b0 | 2,000: 89000000 to 89001999 | 89000351, 89000482, 89000530, 89000887, 89001565. All are refusals: none lost, missed or swapped a message. |

| seeds | what happens | what is known |
|---|---|---|
| 88200083, 88200251 | A stream lacks an acknowledged message 100 s after the faults. | Late, not lost: beside a liar, readers that leave every few seconds crawl through a lap, as in seed 59. Both pass if a look's age is not [capped by the stamp](the-root-keeps-time.md#swaps-that-the-changed-seeds-showed), which with wrong clocks denies the quick proof within a lap. The cap stays, since it prevents a swap. |
| 88200337 | The same, and a reservation is left. | Late, not lost. A resumed stream spent its 24 reads on a look for each sender, then got one in 2 s, and never made the probe that serves all. Giving probes every other turn once the budget is spent cures it (3a982180). That is taken back, since it had no whole run of the simulations. The reservation went with it, and was probably for that reader's last read. We first blamed 9cf66f5c, but the looks went first before it too. Later commits moved the seed. It failed again without the cap, and the mend alone cured that. |
| 88100202 | A message is given 2.7 s after its predecessor left, which takes 7.5 s on a lossy line. | It passes at 1ae17828, which mends a look that took a copy for age. That fits, but the seed has also moved. |
| 88000012, 88300039 | A stream's page is refused as `TooHot`. | In the first, all nodes had been short of CPU 10.5 s earlier, where the trials allow 10 s. That is the overload which outlasts its load. |
| 89000351, 89001565, 89000887, 89000530 | A stream is refused as `TooHot` or `Backlogged`, or a page as `Unconfirmed`, though enough stores are sound. | Not traced. |
| 89000482 | After a damaged disk, a hanging one and power cuts, the healed network refuses reads, since three stores say that they have lost messages. | Not traced. |
| 88200322 | A partial page is refused. | Not traced. It passes with the reads of c69c2be8. |
| 88300008, 88300029, 88300032 | Two readers of pages lack a message at the end, and one stream is late in calm. | Not traced. The first two look like the slow reader of small pages. |

None has a test of its own. Each change to the core moves a seed, and one that is expected to fail then turns the build red.
