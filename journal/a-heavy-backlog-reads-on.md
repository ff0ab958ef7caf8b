# A backlog that holds much still reads on

**Found by** a model tester: `resume_among_late_messages_never_ends` and `resume_past_an_absent_chapter_never_ends`.

**How it showed.** A resumed stream gave nothing more in a healthy network, and said that too few keepers could be reached. In the first case its cursor did the same through any node.

**Cause.** A backlog stops once it holds 16 MiB, and waits for a probe to prove the first held message. Two probes never did.

| the probe | fix |
|---|---|
| It dropped the cursor's lap, and so listed what that lap had given as unread. | A lap that has passed the held message stands for the whole cursor (`afresh_up_to`). Up to there it lists just what has arrived since the lap began. |
| It rightly found the predecessor unread, which only the backlog could bring. | After two probes that were answered and left the message held, the backlog reads one more page. At 32 MiB the stream ends, as any other does. |

**Tests.** `a_reader_that_resumes_amid_very_many_late_messages…` and `a_backlog_that_holds_too_much_to_read_on…`.

**Left,** by reading. If the predecessor arrived after the lap began, and over 32 MiB of its sender's lie in the rest of that lap, each resume ends at the limit. Pages from that cursor go on, and end the lap.

## Looks that spent the budget

K70, from seed 88200337: a resumed stream among dozens of senders spent its 24 reads on a look for each, and never made the probe that serves all. Probes now take every other turn once the budget is spent.
That is the change of 74d3f0e2, which was taken back only for lack of a run. `looks_for_many_senders_leave_a_turn…` shows it.
