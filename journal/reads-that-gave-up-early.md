# Reads that gave up early

**Problem.** Five of [ten thousand seeds](ten-thousand-seeds.md) refused a read among sound stores. We expected one cause, and found four.

| seed | our first reading | cause |
|---|---|---|
| 13003720 | A `Relinking` ended the page. | In a known outage a request gets two attempts. The second asked only the dead keeper, so it ended at once, while the first still had a request with a live one. |
| 13003471 | The page's time was up. | It had 3.4 s left. Two keepers that had said `CatchingUp` were asked again, and were 0.3 s late or less. That counted as out of reach, for which the limit is 4 s. |
| 13008443 | A liar used up the page's rounds. | It took four of 64. The page had left an honest keeper out, and went back to it after a change of group. All four then said that they had caught up, and the page took that one's word for a lie. |
| 13009256 | Keepers refused for 8 s. | They refused for 0.13 s. But each failed try lengthens the wait for the next source, so the stream then stayed with a store that had a queue of 7.7 s. |
| 13003057 | A keeper was stranded without need. | The trial was wrong. A store got an old disk 0.5 s before another was destroyed, so it had to wait. The trial forgot that loss at its next poll, since the store had got over an earlier fault. |

## The first two: a late keeper is not out of reach

| option | |
|---|---|
| more attempts, or a longer limit | Adds work, and delays the news of a real outage. Not built. |
| a check at each place that gives up | There are several, and each would go on asking the dead keeper. Not built. |
| **limits end the asking, but not the listening** | chosen |

An errand that would end as `Unreachable` now waits, if keepers that have its request on their own links could complete it. It sends nothing more.
The wait ends when one of those refuses, loses its link (2 s) or lets the request lapse (5 s). Under strain silence counts as `Overloaded`, so nothing changes there.
The cost: beside a dead keeper and one that hangs on a live link, each refusal takes about 5 s, also in a known outage.

## The others

- Only a keeper that is alone in saying that it has caught up is disbelieved. One of two places had that rule, and both now share it.
- Refusals of keepers that regroup no longer lengthen a stream's wait. Lateness and overload still do.
- A loss makes its store hurt from that moment, in the trial's own accounts.

**Checked.** Each cause has a scripted test that failed without its fix. The five seeds pass, which shows little, since any change alters their course.
So did 1,500 fresh seeds from 14000000, with 1.1 million messages, before the change to streams. At the earlier rate they would have had about one failure.

**A test that passed in vain.** The one for 13008443 first passed without the fix. Its keeper's short answers still named the late messages, so the page gave up with those in hand, which is no refusal.

**The change to streams was lost** with its commit, and was written again from the line above (K67). Its test is `a_stream_that_regrouping_keepers_refused…`.

**The 5 s were kept.** A review listed them as a defect. But a keeper that hangs on a live link looks the same as one that is late, so any shorter wait refuses a page that could have been served.
