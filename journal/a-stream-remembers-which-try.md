# A stream remembers which try it has had

**Found by** model testers: `joiner_misses_retry_after_heal` (N24) and `new_stream_misses_retry_past_its_root` (N25, K8). K9 and K36 were known.

**How it showed.** A reader who came between a failed try and its acknowledged retry never got the retry: after a heal, or beside a root that was cut off.

**Cause.** Six places decided whether an arrival was a later try: the log, the root, the tally's `recall`, `give_overtaken`, `Recent` and `Late`. Only the log had the whole rule. The others went by 5 s,
and counted those from times that were no arrivals: a page's mark, a start's, a report's end. The last bits of such a time are arbitrary, so nobody could heed a retry's mark against it.

**Fix.**

| change | what it ends |
|---|---|
| One rule, `is_new_try`, for the log and all readers. Witnesses' marks count, since 0.4.0 is turned away. | N25 |
| A time that is no arrival is rounded to say "first try" (`came_by`). Any marked retry after it is news. | N24 |
| `Recent` keeps the arrival with which a message was *passed on* apart from those that were only listed. | A copy or an echo that was left out made an earlier retry seem given. |
| A page asks the stream about each keeper's arrival, and not only the latest. | The latest can be a failed try that came late, and hid the retry's mark. |
| Tips, and the reports that a new source starts with, are judged by try and not by id. | A stream ignored word of a retry until its next message. |
| A feed that opens from the disk reports nothing from before an echo. | K9. The disk tells only the last arrival, so the echo hid the retry. |
| A message in a cursor's digest counts as read if every keeper that lists it shows a first try. | K36 |
| A repeat that the feed brings is passed on only if it is a later try. | A read that overtook the feed had newcomers get old messages. |

It deletes `IN_FLIGHT`, `began`, `give_overtaken`, `is_news_to_root`, the readers' use of `marks_retries`, and four copies of the rule. Keepers still say `marks_retries`, since readers of 0.5.0 look for it.

**Test.** `a_newcomer_gets_the_retry_however_the_failed_try_came…` draws who is late with the failed try and by how much, when the newcomer comes, whether she shares a stream or has a feed, and what fails as the retry leaves.
Release 0.5.0 missed the retry in 27 of its 120 plans, some with no fault but the failed try, and this misses none. `a_newcomer_gets_no_retry_that_was_acknowledged_before…` guards the other side. `streams/tests/gaps.rs` has the tips and the echo.

**Wrong guess.** I first dated what went by before a start at the start's newest mark. In an idle topic that is the root's own arrival of the last message. A witness's is milliseconds later, so an old retry would have been news to each new stream.
It is now dated by the start's clock, but no more than 3 s past a signed mark.

**Cost.** Eight bytes for each recent message. A retry that is still reaching its keepers when a page gives it can cost one more read, and come again to who has joined meanwhile.

## What is left for a try with a number of its own

All of this is from reading.

- There are only two marks, and a bundle marks all its records as its first retry is. Two tries with one mark are told apart only by 5 s, which a failed try that arrives late can defeat.
- A second publish of a message whose first was *acknowledged* has no mark. Who came in between gets it only if it arrives 5 s after the stream had the message.
- A copy has no mark. If all three keepers that took a retry lose their disks at once, only the time is left.
- `misses_no_try` now serves only keepers of 0.5.0.
- What remains of old messages is not about tries. A resumed cursor has no outset, and a stream's outset is of no use once its first keepers have left. Both need the outset in the cursor.
- A newcomer's outset would best come from one read of marks, with no wait for the feed. See [why every newcomer reads](every-newcomer-reads.md).

## Trials

| run | result |
|---|---|
| 400 further plans of the test above | No miss. |
| 300 fresh seeds, from 93000000 | One swap, in 93000264. Its origin had been restored from a disk that was copied after a clean stop, and named the predecessor in that copy's note. The reader did as it was told. |
| 60 chatty seeds, from 93100000 | None failed. On 0.5.0 one had a publish refused. |
| The 24 fixed chatty seeds | They pass. On two earlier builds one failed, 171 and then 167. In each, a reader of small pages was still going through a lap after one that had broken, which is a known issue. In 167 a stream that kept resuming was behind too. |
| `resume_skips_what_passed_a_held_message` beside 0.5.0, by the strict rule | 12 of 12 pass. |

The imitated machines gave no usable figure: other work starved them, and 0.5.0 collapsed there too.

**A lead.** Beside a keeper that hides messages and two dead ones, a partial page with room for one more message can get an empty answer from the liar. It then drops that keeper's mark, and the next lap repeats everything and may break in the same way.
