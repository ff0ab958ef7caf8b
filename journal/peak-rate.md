# At the peak, wakes and cache misses cost more than the work

**Problem.** After [bundles](bundles.md), three nodes held 400,000 publishes a second at 13 µs each, against a target of
about 5. A profile at 300,000 showed 49,000 context switches a second. The kernel's switching and waking was a quarter of all samples, and
no function of ours had more than 6%. A fast disk made it worse: each store synced thousands of times a second.

"Idle" below is a 32-core AMD EPYC (Zen 3) that ran nothing else, with old and new runs alternating. "Busy" is a Zen 5 under other load,
with the logs in memory. Its runs are single, and only show the direction.

| step | machine, offered | per CPU-second, before | after |
|---|---|---|---|
| rests of up to 2.5 ms under load; records end to end in memory | busy, 400,000 | 131,000 | 153,000 |
| no cache of topic keys; pending calls in a B-tree | busy, 400,000 | 148,000 | 148,000 |
| both (landed as 05fa698, with rests of up to 2 ms) | idle, 500,000 | 48,000, 66,000 and 67,000, with 17% to 41% refused | 94,000, 95,000 and 90,000, with none, none and 0.07% |

**Rests.** The design says never to wait to fill a batch. That holds for the lone message: below 20,000 pieces of work a second,
a node on short links does not rest. Starting at 10,000 was tried, so that 5,000 publishes a second would gain. It saved 14% of the CPU and
added 0.4 ms to a p50 of 1.5 ms, and both were already past their targets, so latency won. The disk's answers interrupt a rest. Otherwise the
rest would count as the disk's time, and shrink the queue that it is given.

**Records end to end.** Reading a record's topic was 4% of all CPU: the core's first touch of memory that a gateway thread had just written,
one allocation at a time. A thread now seals into 32 KiB blocks and a bundle decodes into one allocation, so the processor reads ahead. A record
that is kept pins its block, which bounds the waste at 32 KiB a record.

**The topic cache was a wrong guess.** A hit took four cache misses, as much as deriving the key. Without it the cost no longer depends on the number of topics.

## The disk's queue

The 4 ms that [protects creditors](shedding-load.md) was what capped the rate. A log that is three quarters busy needs groups of about 2 ms, a write
waits for two of them, and the core takes a turn to notice. Idle machine, three runs of 4 s:

| queue | 600,000 offered: refused | p99 ms | 750,000 offered: refused |
|---|---|---|---|
| 4 ms | 53%, 22%, 25% | | 48%, 45%, 47% |
| 12 ms | none, 0.2%, none | 97, 174, 122 | 56%, 21%, 7% |

A slow disk gains nothing from longer groups, so only one that has taken 256 KiB within its time gets 12 ms.

The same code had a bug, which only the benchmark of 64 KiB payloads showed. The depth was learnt from the bytes *ahead* of a write, and a record longer than
the least depth never has any, so each had its own sync. Counting its own bytes took those publishes from 4,500 a second, with refusals, to 10,800 (busy).

## Sharding the core

A core sharded by topic cannot beat shards that share nothing at all. So two separate networks of three nodes, each with half the load, give its
upper bound without building it. Same idle machine and runs, with the 4 ms queue:

| offered in all | two networks: refused | per CPU-second | one network, 12 ms: refused | per CPU-second |
|---|---|---|---|---|
| 600,000 | 5%, none, none | 70,000, 79,000, 73,000 | none, 0.2%, none | 95,000, 94,000, 93,000 |
| 750,000 | 9%, none, 3% | 69,000, 84,000, 78,000 | 56%, 21%, 7% | 43,000, 80,000, 93,000 |

Ideal shards came near a quarter more rate, and cost a fifth more CPU for each publish, since their batches are half the size.

Then it was built (ff87f96): one process and one gateway, with two cores that each have their own topics, links, accounts and log. Sharing links
or accounts would put a lock or a queue on every request. The simulator runs one shard unchanged. Idle machine, three alternating runs, of 10 s without adversaries and of 8 s:

| | one core | two shards |
|---|---|---|
| `main.toml`: p99 ms | 142, 142, 142 | 142, 142, 142 |
| the same with its loss in bursts of 50 ms | 271, 269, 264 | 273, 279, 274 |
| its CPU-seconds; its largest node | 126, 128, 121; 43 MB | 161, 160, 159; 53 MB |
| 800,000 offered on three nodes | 23%, 16% and 7% refused | none refused; p99 80, 73, 59 ms |
| per CPU-second at 500,000 | 98,000, 104,000, 99,000 | 85,000, 82,000, 81,000 |

Shards win the peak, which an earlier guess had put down to the disk. But they double the links, handshakes and accounts of every node, so the real workload costs
27% more CPU for the same latency, and CPU is what limits [many nodes on a machine](saturated-machines.md). An operator who needs more can run a second node, which is the same thing.
One core thread stays.

## The tail at the peak

With a p50 of 9 ms, the p99 at 500,000 was over 100. The profile showed the *append* thread sorting indexes: segments filled three times a second,
upkeep ran once a second, and appends did the rest themselves. Now closing a segment wakes upkeep. In the same change (31c71fc, c270c78), rows are filed by topic only when read or
sealed, replies became small, and a WebSocket with 256 requests under way rests for a millisecond. Idle machine, three alternating runs of 4 s:

| | before | after | after, without the WebSocket's rest |
|---|---|---|---|
| 500,000: p99 ms | 126, 103, 152 | 98, 44, 80 | 76, 107, 92 |
| 500,000: per CPU-second | 89,000, 96,000, 97,000 | 98,000, 104,000, 99,000 | 97,000, 93,000, 91,000 |
| 700,000: refused | 3.3%, 1.9%, 2.1% | none | |

The estimate had been 30% less CPU, and it was 4%. What remains of the tail is the start: a step from nothing to 600,000 waits up to 240 ms in its
first half second, and about 45 ms at worst after that. One gateway thread instead of four made no clear difference. Pinning each node to one core gave 101,000 against
69,000 at 250,000 offered (one run, before this change), so much of the cost is memory that moves between cores; but it cannot hold 500,000.

**The generator was part of it.** Over 15 s the p99 at 200,000 was 54 to 93 ms against the baseline's 17, and the generator's own lag 17 to 29 ms against 1.4.
Its list of publishes was copied each time that it doubled. With the room reserved (2948964), they are 18 and 1.5 ms. Shorter runs above carry up to 15 ms of that lag.

## Not done

- **Writing zeros ahead of the log**, so that a small sync changes no metadata. A test program's sync of 800 B fell from 145 to 89 µs, and its CPU from 51 to 32 µs.
  That is about a sixth of the cost at 5,000 a second, and recovery would have to tell padding from damage.
- **`O_DIRECT`** wrote 400 KB in 46 µs of CPU instead of 164. But fresh messages are the ones that get read, and each would then come from the disk.

What is left at the peak is flat: SHA-256 10%, copying 11%, sealing 7%, the kernel's log writes 10%. Doubling again needs fewer passes over each record, not a faster one.
At 5,000 a second a publish costs about a dozen wakes and three syncs of its own.
