# What the mends since 0.5.0 cost under faults

**Method.** `scripts/slow_machines.py 0-7 workloads/harborline.toml --faults --cells 32`: 320 nodes on eight cores. 15e1cbd8 and 0b748d5b ran in turn, three times each, on a machine that did nothing else.
0b748d5b still had [the newcomer who begins by herself](a-newcomer-does-not-wait-for-the-feed.md), which was taken back later.

| | 0.5.0 | now |
|---|---|---|
| acknowledged | 97.9%, 98.0%, 98.3% | 98.7%, 97.1%, 97.3% |
| pages, of 3,967 | 3,782, 3,776, 3,659 | 3,795, 3,468, 3,619 |
| failed with a quorum | 0.78%, 0.76%, 2.92% | 0.36%, **4.86%**, 2.86% |
| delivery p99 | 23, 18, 13 s | 12, 28, 20 s |
| packets against calm | 1.53, 1.68, 1.35 | 1.39, 1.63, 1.42 |
| median CPU time | 1,174 s | 1,271 s |

In all six, every delivery came, promise 3 held, no honest node was throttled, and calm was not back 15 s after the heal.
The host was busy during the third pair: they waited 23 and 222 s for its CPUs. In the worst run, 61 subscriptions were not live when the traffic began, on a quiet host. That was not traced.

One more pair ran side by side on another machine, with 6d0b1eda, before the change for jitter. 0.16% failed with a quorum against 0.5.0's 0.67%, and the delivery p99 was 6 s against 18.

The final build, e96b3548, ran twice beside two runs of 0.5.0, all four at once on one machine. Three of them were over 90% busy, and left some checkpoints unobserved, so they are no fair comparison.
6.9% and 0.9% failed with a quorum, against 9.0% and 10.9%. Every delivery came, and promise 3 held where it was observed. **1,421 subscriptions were not live** at the start of its overloaded run, against 10 and none for 0.5.0. That is the second such sign, and is untraced.

**Verdict.** No loss and no collapse. The ranges overlap, so a cost is neither shown nor ruled out. The CPU time was above 0.5.0's range. If more runs confirm the failures, try without [the change for jitter](jitter-is-no-queue.md) first.
