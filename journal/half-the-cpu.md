# Why a publish does not take half the CPU

**Problem.** A publish of `main.toml`, with its page and 14 deliveries, took 7.3 ms. The target was half.

**Method.** `perf` with call graphs, on 64 nodes and eight cores of a 2.1 GHz Xeon virtual machine whose other cores were busy. Rivals ran at the same time on the same cores, which repeats to about 2%. Runs in turn differed by 10%.

| % of node CPU | before | after |
|---|---|---|
| checking signatures | 21 | 14 |
| the kernel, for the core's thread | 10 | 10 |
| the log's thread | 6 | 6 |
| the gateway's threads | 10 | 11 |
| the ledger's saves | 2 | 2 |
| the rest of the core's thread | 51 | 57 |
| *across those:* hash tables; the allocator; copying | 7; 7; 4 | 9; 8; 4 |

Outside the curve arithmetic, no function has 4%. A publish takes 30 turns of about 170 µs, with under two packets in each. A bare publish takes 18 µs when it comes in batches.
So we take the time to be misses: each turn starts with caches that other processes have used. The machine has no counters that could show it.

## Tried

| change | gain by itself | |
|---|---|---|
| [half the doublings](half-the-doublings.md) | 6% to 7% | kept |
| AVX-512 for the curve | 1% to 2% | kept |
| [pages in one round](a-page-in-one-round.md) | a packet in 49; too little CPU to measure | kept |
| the core hears of sent bytes only with its timers | none measured: 24.3 s against 24.3 | kept, since a turn that only acknowledges now leaves the core alone |
| huge pages for the heap | 2.5%, in one run | dropped: 112 MB a node instead of 51 |
| huge pages for the code, which each process must copy | 6% worse, in one run | dropped |
| no rests between turns | 5% worse, in turn | |

**Preallocating the log** was measured as a primitive: 500 syncs of 600 B in each way, in turn, on ext4 without a journal.

| appending | over zeros | after `fallocate` | over zeros, with `O_DIRECT` |
|---|---|---|---|
| 110 µs | 101 | 108 | 101 |

Syncs are 4% of the CPU, so that is 0.3%, for a log whose end must then be told from damage. It [failed before](lone-appends-and-reads.md), too. With a journal it may gain more: on real one-core machines all of the disk's work is 3.5% of the core.

## The outcome

At 24 nodes, all at once on the same cores, in node CPU seconds. Today's code has other changes too, and sends a sixth more packets.

| | 1 | 2 | 3 |
|---|---|---|---|
| release 0.2.0, with fat LTO | 22.9 | 20.7 | 20.3 |
| before these changes, with no LTO | 24.1 | 21.9 | 21.7 |
| after, with no LTO | 20.9 | 19.2 | 18.7 |

So it takes 0.87 of what it did, and 0.92 of 0.2.0's. Thin LTO took off another 4% in two such runs, and about a quarter in `throughput.toml`.

That workload got no slower: 38,300, 30,500 and 35,500 publishes a CPU-second, against 33,900, 27,600 and 35,400 before. In the first two rounds the host was overloaded, and both refused some: 2% and 12%, against 6% and 31%.

## Counted, and not built

**Timers that fire for nothing.** Of 210,000 turns, 74% took in a packet, 10% only sent what had waited for company, and 7% began with a command or the disk. The core was woken in vain in 2%, and 7% did nothing at all.
Those are the cheapest turns, about 1% of the CPU.

**One thread on one core.** On imitated slow machines, 58% of a core is 28 points for the packets' own cost, 24 for the core's thread, 4.6 for the gateway's, and 0.2 for the log's. The gateway's kernel time is 1.3 points, with its TCP writes.
So merging them saves a point or so, and lets a hung disk or a TLS handshake stop the links.

**One sleep for a rest.** A rest is a sleep, and the poll after it is often another. Only the emulated delay knows when the next packet comes, so joining them would speed up the benchmark and no real node.

## The limit

Cost goes by packets: about 120 µs each here, with both ends and all that they cause. Half the CPU needs about half of them. Of 49, a publish needs 8 and a page 10 for their quorums. Another 8 are second copies, which hold the publish's p99
at two round trips. Deliveries are 13, and fewer means longer waits. So the targets for latency and for CPU pull apart, and these were settled for latency.

On slow machines the same holds: with no work of its own at all, a node's packets would take 28% of the core, against a target of 40% for everything.

**Wrong guesses.** That wake-ups and system calls led the list: all of the kernel is 17%. And that misses of the TLB were the hidden cost, which huge pages would have shown.

## Beside 0.2.0 and the baseline

Unless a section says otherwise, they were taken on eight cores of a 2.1 GHz Xeon virtual machine whose other cores were busy, so CPU varies by a tenth between equal runs. They are of the `release` profile, and those of the first two sections of commit ae5ff9ea.
Three figures together are three rounds, in order, in which it took turns with release 0.2.0, which was built with link-time optimisation. No run had a violation. Misses are in bold.

`main.toml` at a third of its size (`--nodes 64 --cells 8 --duration-s 15`), with its data in memory: 40 ms round trips, 5 ms of jitter, 2% loss, and freeloaders. Every publish was acknowledged.

| what | target | measured | 0.2.0 |
|---|---|---|---|
| publish p99, ms | 100 | 98, **106**, 98 | 105, 192, 144 |
| delivery p99, ms | 200 | **235, 235, 237** | 359, 367, 357 |
| history p99, ms | 200 | 152, 161, 153 | 242, 310, 249 |
| CPU for a publish with its page and deliveries, ms | half of 0.2.0's | **6.1, 5.7, 5.4** | 6.4, 5.7, 6.3 |
| packets for the same | | 58, 57, 58 | 52, 52, 52 |
| bytes | | 35.7 kB | 31.1 kB |

- At 24 nodes, with both running at once on the same cores, it took **0.91, 0.93 and 0.92** of 0.2.0's CPU. With thin link-time optimisation that was 0.90 and 0.88.
  [The journal](half-the-cpu.md) has the profile, and what keeps it from a half.
- The further packets are [second copies of reads](../docs/internals/transport.md#congestion-and-second-copies), which a one-core machine does not send.
- Half of these publishes are relayed, and most at full size. There the simulator gives a history p99 of 191 ms.
- The publish p99 lies near the step between two round trips and three, so on a machine that is short of CPU it jumps to 135 ms or more.

At full size, commit eced9fe took turns with 0.2.0 for 30 s on an idle 32-core AMD EPYC. On another it took turns with [the baseline](baseline.md), commit 79b7df4, with `--no-adversaries`.
None had link-time optimisation. Only today's bench stamps its publishes, and its emulated delay takes less CPU than the older ones'.

| what | measured | 0.2.0 | without adversaries | the baseline |
|---|---|---|---|---|
| publish p99, ms | **102**, 99, 99 | 111, 99, 99 | 99, 98, 99 | 147, 141, 142 |
| delivery p99, ms | **261, 258, 261** | 373, 388, 384 | **261, 261, 264** | 178, 176, 177 |
| history p99, ms | **204, 204, 204** | 276, 274, 277 | **202, 202, 203** | 458, 449, 449 |
| CPU for a publish, ms | **7.9, 7.4, 7.5** | 8.3, 7.3, 7.5 | 7.2, 6.5, 7.5 | 10.7, 9.4, 10.1 |
| the largest node, MB | 78, 79, 76 | 54, 55, 56 | 77, 76, 76 | 40, 40, 40 |
