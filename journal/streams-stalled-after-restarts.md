# A budget for the hold's reads stalled streams after restarts

The budget that [cured a collapse](the-origin-says-what-has-failed.md) was checked from outside by a model that had not written it. Six stores and three relays ran as processes,
at 40 ms and 2% loss, with 25 publishes a second on 40 topics. **No stream or page missed a message, but streams stalled long after the faults, and some swapped a sender's messages.**

These are delivery's p99 in seconds, from one run each. Two or three runs shared three cores, some with a build. The first row is a release build, and the others are debug builds.

| program | two killed | three paused | calm, after six faults | an upgrade from 0.4.0, with chapters | calm, after that and two faults |
|---|---|---|---|---|---|
| 3b5018a5, before the budget | 1.9 | 23 | 0.3 | 12 | 3.2 |
| df645aef, with it | 44 | 84 | 4.5 | 16 | 25 |
| f90b6153, changed to allow one overdue read a second | 8.0 | 11 | 1.2 | 18 | 1.1 |
| bc828bd7, where quick reads refill it | 14 | 38 | 1.1 | 32 | 1.2 |

A node had one such read in 20 s, and got it back in a busy topic only if it took under 200 ms, which pages here often did not. A restarted origin needs one in each of its topics.
The third row points to that budget as the cause. It was not tried against the collapse. The last row is what was kept, and is still slower than the first just after restarts.

With no fault at all, a quiet topic's message can wait 10 s for such a read. It could before the budget too.

## Swaps, which are not traced

The checker judges a sender's order only in history, and its silence was at first taken for the streams' too. A count over its records found no swap in six runs of earlier programs, and 13 in three of the four runs of the last two rows.

Four were in a network that was all new. The clearest began before any fault. A reader resumed through another node, 0.9 s after it had left. It got a sender's later messages at once, and the two that
followed its cursor only 14 s afterwards. The other nine, three of them on bc828bd7, were of messages from before or during the upgrade. No test shows either kind yet.
