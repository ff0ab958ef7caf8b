# The baseline

Speed is measured against commit 79b7df4, the `baseline`. It is the first on which `main.toml`, less
its adversary, passed on real processes. One 32-core AMD EPYC virtual machine, otherwise idle.

| `main.toml --no-adversaries`, 90 s | the commit before the lab's fix (e3645dd) | baseline |
|---|---|---|
| violations | 200 repeated deliveries | 0 |
| acknowledged | 180,177 of 180,177 | the same |
| honest throttles | 98 | 0 in 75 link-hours |
| mean hops | 2.33 | 2.31 |
| publish p50, p99, p99.9 ms | 123, 447, 652 | 92, 142, 203 |
| delivery p99, history p99 ms | 11,070, 1,755 | 177, 461 |
| node CPU-seconds; largest node | 2,013; 129 MB | 1,781; 46 MB |

`throughput.toml` for 5 s, at e3645dd. The lab's fix does not touch an unimpaired link.

| offered a second | acknowledged | p50, p99 ms | per CPU-second |
|---|---|---|---|
| 5,000 | all | 2.0, 3.4 | 3,500 |
| 100,000 | all | 2.9, 9.3 | 32,000 |
| 200,000 | all | 4.2, 51 | 45,700 |
| 300,000 | all | 13, 107 | 54,900 |
| 450,000 | 47% | | 32,900 |

**The first run measured the lab.** The simulator gave a p99 of 152 ms on the same workload, so the
protocol was not at fault. The 192 nodes took 22 cores, and the top of the profile was the kernel waking
other processes. The impairment held each packet at its sender, which woke once to release it, and then
woke the receiver. Now the packet goes at once, and the receiver holds it until the kernel's timestamp
plus the trip. That is one wake for each packet, as on a real network.

**Wrong guess.** That would halve the CPU. It saved 12%, yet the p99 fell to a third. The host
also withheld less CPU in the second run (12 s against 121 s), so part of that gain may be luck.
The workload still takes 20 cores, at about 10% of a core a node, and its tail moves with the host.

The repeats were a real bug that the stalls brought out: a subscription forgot what it had given by the
clock. Commit 32f008f forgets by the stream's marks.

## 0.3.0 against it

[Performance](../docs/performance.md#relayed-paths) has `main.toml`. `throughput.toml` ran in turn for 5 s, three times each. Today's publishes are stamped, and so signed one by one. The baseline's are not.

| commit | rate | link-time optimisation | per CPU-second | the baseline's | p99, ms | the baseline's |
|---|---|---|---|---|---|---|
| eced9fe1 | 100,000 | no | 34,300, 32,400, 30,600 | 35,900, 39,700, 35,900 | 21, 22, 24 | 5, 5, 5 |
| c7d9d2b6, on a host that withheld much CPU | 200,000 | each as packaged | 31,000, 28,800, 29,600 | 47,500, 46,800, 48,000 | 1,118, 1,682, 1,865 | 41, 508, 44 |

**So the peak rate is below the baseline's,** and so is the speed of live deliveries on `main.toml`.
