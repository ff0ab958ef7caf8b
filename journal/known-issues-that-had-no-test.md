# Known issues that had no test

The README listed some thirty faults that had been seen once or only reasoned. A model that had written none of that code tried to make each show.
Most now have a test that is expected to fail. Three were mended: [a missed retry](a-retry-after-a-copy.md), [IRC's history](a-millisecond-after-a-fast-clock.md) and [its lists](irc-lists-without-rooms.md).

## Taken off the list

| claim | what a test showed |
|---|---|
| One whom a failed `undo` brings back lacks history for 30 s. | That time passes before he is back. His node then lacks it for 0.4 s, and a page waits for it (`…gets_no_page_without_the_history`). |
| A keeper that steps the arrival clock makes cursors expire two days early. | Keepers have since come to save the last reading before a step. Cursors lasted, also through 59 steps (`…however_often_a_keeper_steps_the_clock`). |
| A fellow uses up the memory for feeds. | It is refused at its share, and others' streams still start (`a_fellow_cannot_open_feeds_without_end`). |

## Tried, and not shown

These stay listed as suspected, since one try proves little.

| claim | the try |
|---|---|
| A stream swaps two messages that it fetches. | A home lacked the first and was read late. None of 96 timings swapped them. |
| A crowd that resumes gets others' publishes refused. | 1,500 users resumed 30,000 topics on three cores, once beside a compiler. None of 262 publishes was refused. |
| A false date hides a message, beside a spare on an old disk. | The cursor got it (`…though_a_spare_has_an_old_disk`). A spare that is new or full was not tried. |
| A store passes audits by saying that it is full. | Its messages still had three other copies (`…is_full_and_lists_everything`). |
| A burst to one keeper takes three allowances of disk. | At 20 and 100 a second it got under 5% of a disk. But that cheat wraps the honest core, which slows down when it gets no answers. |

Two colliding listings take 2³² signatures, which no test has time for. Hidden chapters and a modified store's repeats were not tried, nor were the faults that were seen once and left no trace.

**Wrong guess:** that the Python client could show an old stamp after a step of the clock. It stamps nothing, so the script uses the TypeScript one.
