# Where the CPU goes, once the packets are few

**Problem.** With [two hops](two-hops.md), [one feed](one-feed.md) and [datagrams](datagrams.md), a publish of `main.toml` took 0.69 of 0.1.0's bytes but
0.90 of its CPU, against a target of 0.5. At its peak a node took 1.4 times 0.1.0's CPU for a publish.

All figures are from a 32-core AMD EPYC (Zen 3) virtual machine that ran nothing else. "Small" is `scripts/small-machines.sh`: 40 nodes on each core.
The host withheld up to 29% of the CPU in some runs, so rivals ran **at the same time on the same cores** wherever they fitted. Each figure is one run.

| % of all CPU, at 60035d6 | small, realistic | small, stress | `main.toml` | `throughput.toml` |
|---|---|---|---|---|
| the core's thread | 79 | 84 | 72 | 35 |
| the gateway's | 11 | 7 | 15 | 27 |
| the disk's | 3 | 5 | 9 | 22 |
| *of any thread:* the kernel | 28 | 33 | 40 | 26 |
| checking messages' signatures | 11 | 1 | 13 | |
| first meetings: X25519, credentials, handshakes | 7 | 7 | | |
| the allocator and page faults | 7 | 7 | 8 | 4 |
| copying; SHA-256; signing | 1; 0; 0 | 2; 0; 1 | 2; 1; 1 | 10; 8; 5 |

The rest is the load generator. No other function has 4%. A turn runs cold code on cold data, so there are two things to do: turn less, and shrink the code.

## Live messages wait on their way to the gateway

Counting a node's turns by what they did showed that two in five woke the gateway, nearly always for one or two live messages. Each cost an `eventfd`
write, a switch of threads and a TCP write. They now wait for company for up to a round trip, but only where they come more often than that: on a quiet node
the wait would be one more wake-up. Any answer takes them along. In the same change, other threads make a system call to wake the loop only while it sleeps, and
three buffers stopped growing from nothing.

| a quarter of `main.toml`, 20 s | node CPU | publish p99 | delivery p99 |
|---|---|---|---|
| before | 60.2 s | 102 ms | 284 ms |
| after | 54.3 | 102 | 302 |
| and rests of 3 ms instead of 2 | 53.0 | 105 | 309 |
| and of 4 ms | 51.5 | 107 | 323 |

Longer rests were dropped: the publish p99 has only 10 ms to spare. On small machines, where a node gets eight messages a second, the change saved 2%.

## The build

| small, 20 to 25 s | CPU against its rival | |
|---|---|---|
| fat LTO and one codegen unit, against thin | 0.90 | kept. A build takes 4.5 minutes instead of 2 |
| thin LTO with one unit | 0.96 | |
| fat, and optimised for size, against fat | 1.07 | |
| glibc's allocator; jemalloc, against mimalloc | 0.99; 0.99 | jemalloc took 10% more at the peak |
| huge pages for the heap | 1.02 | and 52 MB a node instead of 21 |
| huge pages for the code | | the kernel refused them |
| a profile-guided build, against fat | 0.94 | `scripts/build-profiled.sh` |
| no address randomisation | 0.95 | dropped: it helps only nodes that share a core, and costs a defence |

The guided build also took 0.82 of the CPU on `main.toml` and 0.93 at the peak, but those rivals ran in turn, and the host was busy. It is not the default, because the
profile would be a large generated file that goes stale with each change.

**Freed memory is kept for 10 s.** mimalloc gave it back after one, and a busy node faulted it in again. That was only 3% of the CPU, but it came as stalls.

| offered a second | refused with 1 s | with 10 s |
|---|---|---|
| 400,000, twice | none; 5.7% | 0.1%; none |
| 500,000 | 10.6% | 2.2% |
| 550,000 | 13.8% | 5.7% |

It costs 15 to 50 MB at those rates, and the program's one `unsafe` call.

## What sets the peak

A signed record of this workload is a third longer, and at 500,000 a second the three logs write about 750 MB/s to one disk. With the logs in memory,
550,000 had 1.3% refused instead of 13.8%. So the peak is probably the disk's, and falls with every byte of a record.

**One proof for a bundle**, in place of a path in each message, would save those bytes only on the wire. A batch spans topics, so its messages go to different keepers and
are read alone, and each must carry its own proof to the disk. The signature also lies [inside the sealed part](signed-messages.md), where no keeper can share it.

## The outcome

At 81b01c3, with much else changed too, in three rounds against 0.1.0 on a calm host: **0.85 of its CPU on `main.toml`**, where a single earlier pair had shown 0.77. A publish
then took 48 packets, and 45 at 60035d6. **At the peak nothing was gained:** still 1.4 times its CPU, and 400,000 a second was refused in part in two rounds of three. So the
purge delay did not end the stalls, and its four pairs above may be partly noise. The stalls last 0.6 to 1 s, and were not traced.

## Reasoned, and not built

- **One thread for the core and the gateway.** The hand-offs are about 5% on a small machine. But the loop would have to sleep inside tokio, whose cost would fall on every turn,
  and only one turn in five there involves the gateway. A slow TLS handshake would also hold up the links.
- **Tables for frequent signers.** Without doublings a check would take about half the time, for 130 kB a signer and our own curve arithmetic. That is 5% of `main.toml`.
- **Checking live messages together.** Three or four gather in a wait, and a batch of four saves a sixth.
- **The console's sampling, and JSON.** Neither showed in a profile. The load generator speaks the binary form, so that says nothing of JSON clients.

## Wrong guesses

- *The allocator is 7%, so another would help.* The time is the first touch of cold memory, which any allocator pays.
- *`busy-node.toml`'s p50 rose from 53 to 91 ms, so something got slower.* Half of its publishes take one hop and half two, so the median sits on the step. In the simulator
  the mean went from 1.50 hops to 1.52, and the p50 from 50 ms to 88.
- *`cheats.toml` fails on a quiet machine.* The script had halved its time, which triples the rate of new sybils. Their 4,000 live nodes took 16 cores, and the load generator ran 30 s
  late. Run as written, it passed.
