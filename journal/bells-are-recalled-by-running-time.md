# A keeper recalls bells by the time that it has run

**Found by** a model tester: `restarted_keepers_forget_bells` (N26).

**How it showed.** After a cut of 40 s in which the stores lost power four times, quiet streams said `live` and lacked messages until their routine check.

**Cause.** A keeper that started rang for the last 600 s of its arrival clock, and a listener read by itself after 600 s of real deafness. The arrival clock leaps by 300 s at each cold start, and by any amount with a keeper's wall clock.

| option, all but the last on paper | verdict |
|---|---|
| Listeners read all topics after any deafness | A million reads after each short cut, and nothing for one that went unnoticed. |
| Recall an hour | One step of a wall clock defeats it. |
| Save each unanswered bell | A write for each message and listener. |
| **Save a watermark: the last arrival of ten minutes' running ago** | Chosen. It is only ever too old, so nothing waits for its save. |

**Test.** `keepers_that_restart_ring_for_a_cut_off_listener_however_far_their_clock_has_leapt` has the power cuts, and one step of two hours.

**Cost.** One small save in ten minutes while messages arrive. A start rings for 10 to 20 minutes of arrivals, where it was 10. A log of 0.5.0 has no watermark, and its first start goes by the clock as before.
