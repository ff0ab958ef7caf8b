# A resume is answered in time

**Found by** a model tester: `resume_waits_behind_dead_reads` (N119) and `resume_reads_twice` (N120). K101 and K102 were known.

**How it showed.** With three keepers paused, a resume was answered after 16 to 32 s.

**Cause.** It was the one request with no deadline in its session. Each layer below had its own 8 s, and a resume could meet several in a row.

**Fix.** Its clock starts as it enters, like any other's. At 9 s it gets `subscribed` with its own cursor and the notice `interrupted`, and `live` with its first page.

| option | verdict |
|---|---|
| Pass the deadline to the queue of reads, the hub and the core | Each could only refuse, and the next path would have to remember it. |
| Refuse at 9 s | The crowd asks again and goes to the back of the queue, so its end is never served. |
| **Say that it is subscribed, and held up** | Chosen. It is true: nothing after that cursor will be missed. |

**Tests.** `each_of_a_crowd_of_resumes_is_answered_within_ten_seconds`, and both cases.

**Cost.** A refusal that comes after 9 s ends a stream that has begun. The layers below still spend their own time on a request that has been answered.
