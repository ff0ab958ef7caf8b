# Retries crowded out the catch-up that they waited for

**Found by** a model that checked the promises.

**How it showed.** A store left among eight whose CPUs took 6 ms a frame. At the switch, 48 of 800 requests were refused.

**Cause.** A trace of every frame showed that they were refused as `overloaded`, and not as catching up. The catch-up takes six round trips or more, each behind a queue of 300 ms, so requests piled up for 3 s.
Each then tried again by its own timer. Requests rose from 70 to 330 in half a second, and the queues to 580 ms, past the 400 ms at which a keeper sheds.

**Fix.** At a node that has been strained in the last 8 s, requests that have met a changing group take turns: one every 400 ms, and two more for each that the group serves. A request's last 2 s are exempt.

| tried, on seeds 0 to 7 | refused, of 6,400 |
|---|---|
| as it was | 74 |
| rehearsals pause for as long as their last pass took | 53, and the leaves took a quarter longer |
| a request that has met the change outlasts refusals for load | 14 |
| turns, and a fixed 50 ms between them once the group serves | 3 |
| **turns, and two for each success** | 1 |

On sixteen seeds the last left 7 of 12,800, and 4 together with the third. That one was left out, since it would add retries to a real overload.

**Test.** `retries_crowd_out_no_switch…` runs 48 seeds. A third must refuse nothing, and all together at most 72, where the unmended code would refuse about 440.
It replaced a test of seed 0 alone, which any change of the core's timing failed with a chance of about one in three.
On those 48 seeds 0.4.0 refuses 30 requests in 16 runs, and 711ed653 refuses 43 in 21. Whether that difference is real is not known.

**Cost.** None at a calm node. At a strained one, a request can learn up to 400 ms later that its group serves again.

**What is left.** The comparisons alone can fill a queue for a moment, and a third of the seeds shed one to three requests (`no_switch_among_stores_that_are_short_of_cpu…`, expected to fail).
The leave among four million messages with late stamps was not run again.

**Wrong guess.** That a link's slowness would tell when to take turns. It mostly read zero at the origin while the keepers' queues were 300 ms long.
