# Nobody can use the arrival clock up

**First found by** the outside check of 4ed7657.

**How it showed.** Two keys, even revoked ones, sent a beat with the largest time there is. Arrivals then overflowed, cursors skipped, and no restart helped.
One revoked key made every cursor say `expired`. And if a wall clock had been past 2112 at the founding, streams missed messages of topics with chapters.

**Causes.** Any id that was ever listed could move the clock. Two such words had no limit. A proof's date had 32 bits.

| rule | why |
|---|---|
| A departed store has a say only while it is wanted as a source. | It may hold the clock that its old group used. |
| One word leads to the year 2500, and beyond it by a day at most, renewed at 1,000 times the pace of time. | A hard ceiling would split the keepers, since each cold start jumps a little past it. |
| The clocks of three operators' live fellows lead further. | A new store must find a network that is already beyond. |
| A date holds the whole clock. | A lower ceiling would have set running networks back behind their cursors. It costs a byte in each proof. |
| Readings from 2^63 on, on a disk or in a cursor, count as 2^62. | A network that was used up goes on from there, after all else that it ever stamped. |

Publishes that were stamped after the overflow wrapped to zero. They are in pages, but a cursor that had passed their keys does not get them.
One live liar can still step the clock again and again, and each step holds writes up. One of over a retention also had older cursors say `expired`, as reading the code showed: a keeper took today's clock less the retention.
It now saves sixteen readings in a retention, and goes by the first that follows what has expired (`a_keeper_that_steps_the_clock_makes_no_cursor_expire`). That costs 6 bytes in a forward page's answers, as a chapter's lease can no longer be told from the clock.
A cursor still says it up to two days early.

Keepers that came after the step had no such readings, and said it at once (`a_keeper_that_steps_the_clock_makes_no_cursor_expire_once_its_fellows_have_new_disks`, `in_an_old_network_with_new_disks_a_cursor_from_before_a_step_expires_after_a_retention`). Fellows now tell each other theirs, some 300 bytes
every five minutes. A store fills what it has missed with the second lowest, since one that is falsely low would give silence where messages had expired.

A tester of operations met the same after an upgrade under a retention of four minutes: a group that starts steps its clock by five, and the earlier release had saved no readings. The clock at its stop now serves as the first
(`the_clocks_step_at_an_upgrade_makes_no_cursor_older`).

The clock also capped the date of a copy. So a keeper could step it, hand out copies dated centuries ahead, and keep their segments from ever being freed. The clock now
adds at most 30 days to the time that the store, or two of its fellows, know otherwise (`a_keeper_that_steps_the_clock…`).

**Tests.** `sim/tests/keeping/arrival_clock.rs`, `store/tests/log/arrivals.rs`, and the fuzz test `no_frame_makes_any_part_panic`.
