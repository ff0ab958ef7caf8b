# A page was refused just as its keeper returned

**Found by** trial seed 77100135 at 04958a8, which refuses a page over chapters as `Unconfirmed` after 4.7 of its 8 s.

| time | one part of the page, by the trace |
|---|---|
| 33.51 s | Four keepers are asked. |
| 33.63 s | One of them, which has answered, restarts on an old disk. |
| 33.90 s | A slow answer brings its new life, and two keepers are asked again. |
| until 37.37 s | Only the restarted keeper is asked, and says that it is catching up. |
| 37.42 s | It answers. Its readiness outdates the others' answers. |
| 37.92 s | After a pause of 500 ms, two of the three other remote keepers are asked again. One answers, and the other is late. |
| 38.17 s | The page is refused. The third was not asked. |

**The likely cause** is that the wait for a fourth keeper counts from the errand's start, so the catch-up had used it up.

**Tried:** counting it from when the errand last lacked only keepers that were getting ready. A script with one keeper dead, one catching up and one paused for 1.5 s, at 25 moments,
was never refused with that change or without, through a relay or through a keeper. So the cause is unproven, and the change was left out. The next thing to learn is why the third was not asked:
the reader asked it for a checkpoint at 38.00 s, so its credit may have been used up.

## The cause

Both guesses were wrong. The trace of that one errand shows that the third keeper was asked at 33.51 s and never again. It was late, so the errand marked it as waiting, which keeps a second request from queueing behind the first.
The slow answer at 33.90 s was the job's fourth, so the job closed and dropped that leg. The same answer made others stale, and the errand went on. It waited for an answer that nobody would pass on.

One case of this, a false answer, had been mended by itself. Now the job names the legs that it drops, which covers stale terms, dates that differ and proofs that have grown old too.
A first fix ended the wait at any proof that brought the errand no nearer. That also asks keepers whose first request is still queued. The test of recovery from a burst failed on that build, though other changes lay between it and the next.
The test is `a_page_asks_a_late_keeper_again…`. The seed no longer draws the same faults.
