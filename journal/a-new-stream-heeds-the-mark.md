# A new stream heeds a retry's mark

**Problem.** In trial 77100005 a reader began 0.75 s before a retry, and never got it. The guess was that its origin, which had lost its disk, did not mark the retry.
That was half of the cause. In seed 88000000, at 3b5018a5, a *marked* retry was missed in the same way.

**Cause.** A new stream is told which messages have just gone by, and not when. It took any publish of one within its first second for the try that had gone by.
The root knows better and sends the retry, and the stream gave that at the end of a read. But the read's own cursors had passed it by then, so a reader who left in between lost it.
In both traces repair had just copied the failed try, which is why it counted as recent.

| change | by itself |
|---|---|
| A read gives a marked retry that arrived after the stream began | By the traces, enough for 88000000 and not for 77100005. |
| The origin marks a retry whenever an earlier try could be one that it has no note of | By the traces, enough for neither. |

The notes of failed tries last a minute, and no restart. The origin marked a retry without one only in its first 5.5 s. It now does so whenever the stamp allows a try from before its notes begin.

| rejected, on paper | why |
|---|---|
| Give any publish that arrives after the stream began | A message that was in flight at the start would come after its sender's next. |
| Mark every `Command::Retry` | Stamps without `first_try` come that way on their first try too. Their first try and their retry after a restart would have the same mark. |

**Tests.** `a_read_leaves_out_no_retry_that_has_come_since_the_stream_began` and `a_publish_counts_as_a_retry_whenever…` pin the two rules, since any change to the core moves a seed.

**Left.** A root heeds only its own marks, since a witness of 0.4.0 ends its arrivals in any bits. And the wait of 5.5 s after a start stays: keepers of 0.4.0 need it, and there are only two marks, of which the last run may have used either.
