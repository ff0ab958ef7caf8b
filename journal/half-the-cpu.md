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
