# A page gave up on its keepers before one resend

**Found by** `naming_a_live_message_skips_nothing_though_one_part_of_the_stream_was_seconds_behind`. At round trips of 600 ms, 45 of 405 readers ran out of time, and a tenth may.

**Wrong guesses.** The gate's new floor, paced links, and a new choice of the keeper that sends records. We did not find which change tipped the count over, since a trace of every round showed a larger cause.

**Cause.** A page waits one second for keepers that it could do without. One lost packet makes a round 1.22 s on that line. So 566 of 3,300 scans of a cursor's own keepers were thrown away, and 331 of 1,900 questions about late messages.
Each cost its second and then further rounds, since other keepers list more, and an unanswered question leaves repeats to fetch.

| the wait | |
|---|---|
| always 2 s | Reasoned. A dead keeper would cost every reader a second more. |
| follows the mean round | Reasoned. The rounds that meet a dead keeper would lengthen it. |
| **two and a half times the median round, from 1 to 2 s** | Chosen. The test passes. Nothing changes while rounds take under 400 ms. |

**Cost.** On a longer line a dead keeper is noticed up to a second later. Round trips of over a second still leave no time for a resend.
