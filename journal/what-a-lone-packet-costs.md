# A lone packet is paid for in cold pages

**Problem.** Among 40,000 nodes a packet cost 390 µs, nearly half of it in our code. The aim was to take a lone one from 190 to 100 µs.

**Method.** `harborline.toml` without adversaries ran at 40 nodes with 4 cells, with `fleet` and the nodes' own delay. Each build had one core of a busy Xeon virtual machine, side by side, and they changed cores in each of three rounds.
The figure is all threads' time from `schedstat`, over 12 s, for each packet sent. A node sends 13 a second, and wakes 24 times. This costs the old build 270 µs and not 190, so the aim is 142 here.

**The floor.** Forty C processes that only sleep, receive and send take 61 µs a packet. Checking signatures adds about 40.

| build | µs a packet | gain by itself |
|---|---|---|
| before, `release` | 270, 295, 270; and later 267, 287, 284 | |
| its code on shared 2 MiB pages | 242, 259, 240 | 11% |
| the changes below | in the later rounds 255, 273, 269 | 5% |
| all but the last two of those, with a profile and thin LTO | 202, 217, 198 | about 22% |
| **that, on 2 MiB pages** | **189, 204, 190** | **30% in all** |

So the aim is missed by a third. The profile is flat, and shows why: `clock_gettime`, which is a few instructions, has 1%. We take that for the price of touching one page, since the machine has no counters to show it.
Signatures have 15%, the gateway's thread 15%, and no function of ours over 4% even once inlined.

## What small networks hide

A relay among 6,000 stores (`idle_relay`) showed work that grows with its links. The shares are of one profile at rest, from before. A third of that profile is errands that only the example's blocked paths cause.

| change | share |
|---|---|
| While entries are on trial, which takes minutes, each tick made a round of dialing. Now it does so only near an entry's last trial. | about 7% |
| The console's sample wrote every peer's report, with its sentences and hex. | 6% |
| The usual backlog sorted all links at each tick. It now takes the latest from a heap. | 3% |
| Each live message had the gateway poll eleven other tasks. | 1.7% under load |
| A publish after a tick looked up every link's store, to vote on the clock; each watcher sorted all clocks too. | found by reading |
| `all_can` searched the table for each keeper. | found by reading |

None was timed by itself, and that relay was not profiled again.

## The build

`scripts/build-profiled.sh` had fat LTO. With thin LTO it takes 15 minutes of four cores, and can use more. Fat LTO was not timed against it.
It is not the packages' default, since code that no training run reaches is built for size. That includes HTTP's JSON and IRC, which were not timed. The run of rooms was added after these figures.

**Large pages** need the code aligned in its file, and `MADV_COLLAPSE`. `MADV_HUGEPAGE` did nothing to pages that were cached already. Once one process has joined them, all that run the file have them, which spoiled the first comparison.
Each node's resident size then counts all 28 MB of the shared code, and the code's address has nine fewer random bits. So only that script links for them.

## What failed

| try | gain | |
|---|---|---|
| the heap on large pages | 4%, in one run | 26 MB a node for 6 |
| prefetching the shell's and the core's structs at each wake | -1%, 2%, 2% | It was a loop of `_mm_prefetch`. The misses lie behind their pointers. |
| keeping the core from idling | 3%, in one run | So the host's sleep states are not the cause. |

**Wrong guess:** that system calls and hand-offs would offer much. Sending, receiving and sleeping are what the floor pays too. What is left to gain is in fewer packets.

## Refusing

A small `cheats.toml` ran once for each build: 16 nodes on three cores, 400 publishes a second, and 4,000 requests a second from adversaries on a fourth core.

| | publish p99 without, with adversaries | CPU seconds without, with |
|---|---|---|
| before | 55, 120 ms | 24, 39 |
| profiled | 51, 109 ms | 16, 32 |

**The aim of 1.25 times is missed,** on cores that the flood takes to two thirds or more. Deciding to refuse is under 3% of the CPU. The rest is the flood's packets, each at a lone one's price: it doubles their number, with two or three refusals in each.
Holding refusals for company would gain little, since the request's acknowledgement leaves within 24 ms. With 600 sybils, handshakes' arithmetic was 6%. Setting the node's own key up once saves one of a handshake's five curve operations, and a cheap one.

## The peak

`throughput.toml` at 40,000 a second for 4 s, on four cores with its generator, in turn. All were acknowledged. NATS did not run.

| | publishes a CPU-second |
|---|---|
| stamped: 0.4.0 | 16,700, 16,300, 16,000 |
| stamped: today | **14,100, 14,400, 14,600** |
| stamped: today, profiled | 16,800, 17,100, 16,600 |
| numbered, as the clients' are | 11,800, 11,600, 11,200 |
| numbered, where lone ones share bundles | 14,000, 13,100, 13,200 |

- Today's code has lost 12% against 0.4.0, which was not traced.
- Numbered publishes wait their turn, and each flight left as a bundle of its own. Sharing took the frames from 590,000 to 113,000, and the p99 from about 50 ms to 25.
- The workload first had 60% refused. A node holds each stamped publish until 5.5 s after its start, since it may be a retry, and then sends them singly. So the workload now waits. A real node that restarts under such a load still refuses so.
- One signature for many was not built. A retry must be the same record, so the origin would have to keep 16 B of each message's hash, and its batch, for as long as a retry may come.
