# Why three nodes do not reach five times NATS

**Problem.** The targets were five times NATS's highest rate, and three times its publishes a CPU-second. Earlier ratios, of 2.6 and 2.2, were taken without stamps.

**Now** three nodes hold 120,000 stamped publishes a second, at 25,600, 26,300 and 26,100 a CPU-second: 1.4 and 0.8 times NATS. All our figures below, but those of memory, were taken with [signatures in lanes](eight-signatures-at-once.md),
which were not kept. They show that even those would not do.

On eight cores of a busy 2.1 GHz Xeon, NATS 2.9.10 with `GOMAXPROCS=1` did 33,200, 30,300 and 32,500 a CPU-second. [We did](eight-signatures-at-once.md) 36,300, 33,400 and 30,000 in the same rounds, stamped and without link-time optimisation.
So they are level, and three times would be 10 µs a publish.

## Where 33 µs go

At 120,000 a second, for all three nodes, before the changes below.

| | % |
|---|---|
| **the gateway's threads** | 35 |
| of which the signature; sealing, hashing and the topic's key | 16; 7 |
| **the core's threads** | 52 |
| of which [settling copies](settled-copies.md) | 15 |
| sockets, link ciphers, encoding, and hashing records | 10 |
| weighing topics | 3 |
| **the log's threads** | 13 |

The origin's cryptography alone is 7.6 µs, and the three logs 4.4. So 10 µs is out of reach on this machine while each message has its own signature, even if the core cost nothing.
Beyond the signature no function has 4%. The largest are look-ups in tables, at 140 to 250 ns each, which we take for cache misses: a record meets about seven tables at each of three keepers.

**The highest rate** with none refused was 160,000, three times, and one run at 200,000 refused 2%. NATS with `GOMAXPROCS=2` held 88,000, 78,000 and 89,000 in turn. Ours is bound by the core's thread, at 5.7 µs a publish on each node. Signing and sealing are not on it. All that could still leave it without a second core is the 10%, for a quarter more rate and a hop between threads for each packet. That was not built.

**What releases have lost.** Settling is new since 0.2.0, and is three tenths of the core's thread. It keeps an entry for each copy, though busy homes compare whole runs. Keeping runs in its place is the largest gain that is left, and a new design of a part that guards against lost messages.
The 15% that 0.2.0 lost against 4ed7657 was not traced further. Its known cause is mended: a link whose first dial is missed tries large packets again.

## Small changes

These were timed only together, where they gave 28%, 4% and 8% more for a CPU-second. Rounds differed by that much themselves. Without the lanes they gave 16% at 160,000 a second, though not in turn. So each has only its share of the profile before.

| change | what it aims at, % |
|---|---|
| a copy's answers lie apart, which halves the table that each review goes through | 9 |
| a run's digest is BLAKE3 of ids, not SHA-256 of encoded entries | 3.5 |
| `#[inline]` on the accessors of records, ids, spans and buckets | 1.5 |
| ids compare and hash as words, and are encoded without `memcpy` | 1 to 2 |

**Wrong guess:** that a few `#[inline]`s would give `release` what link-time optimisation does. Unstamped, in the same rounds, it does 33,600, 37,000 and 36,400, where it did 36,600, 33,900 and 35,000. Release 0.2.0 with full optimisation, and no settling, does 39,600, 40,800 and 38,700.
Both of ours were incremental builds. The calls that remain in the profile are mostly inside the libraries' tables, buffers and encoders.

## Memory

The largest node of `main.toml` had grown from 56 to 74 MB. At 48 nodes it is 50 against 65.

| at the end of the traffic, MB | 0.2.0 | now |
|---|---|---|
| the program's own pages, which all nodes of a machine share | 15 | 20 |
| the heap once subscribed | 22 | 24 |
| what 15 s of traffic add | 9 | 17 |

Sampling page faults with their stacks showed who first touches the last. 37% is the gateway's tails, which keep 30 s of each shared stream for users who resume: a step with its whole cursor, the delivery, the cursor's text and the payload. That is most of the difference. They are bounded at 32 MiB, and were left alone. Settling is 3%.

## Twenty times the capacity

`saturation.toml` without its burst, for 20 s from a standing start: 48 nodes on two cores, and the load made elsewhere. The three rates ran at once, and changed cores in each round. There are also 400 pages a second.

| publishes offered a second | requests served a second | | |
|---|---|---|---|
| 1,500 | 1,284 | 1,193 | 1,200 |
| 3,000 | 1,202 | 1,140 | 1,156 |
| 30,000 | 995 | 919 | 906 |
| the last, of the first | 77% | 77% | 76% |

It [was 55%](short-queues-and-floods.md#refusing-was-not-free), and the target is 90%. **Wrong guess:** that the onset is the loss. The last 4 s have 74%, 86% and 79%.
A served request takes 1.6 ms, so the missing quarter comes to 16 µs for each of the 32 that are refused beside it, and 90% would need 7. In one profile of 8 s the gateways took 26% of the CPU, of which 5 points signed publishes that the core mostly went on to refuse.
Nothing was changed for this.

## Beside the peer, on an idle machine

Our ratios of 1.4 and 0.8 were from eight shared cores, without link-time optimisation, and 40 minutes apart. Commit 244e1f9 then ran with `--profile dist` on 32 idle cores, in turn with NATS.

| offered a second | acknowledged | p99, ms | publishes a CPU-second |
|---|---|---|---|
| 160,000 | all | 207, 100, 217 | 30,200, 29,800, 32,200 |
| 220,000 | all | 281, 85, 178 | 26,800, 29,500, 28,400 |
| 280,000 | 89%, 91%, 98% | | 27,600, 27,900, 31,000 |
| 360,000 | 86%, 70%, 80% | | 29,100, 25,600, 30,800 |

The rate's ratio rose to 2.1. That is another machine and build, and no gain in the code.

**Wrong guess:** that link-time optimisation, which had saved a quarter on eight cores, would take the second ratio past 1. It is still 0.8. These runs sync to a disk, and spread over more cores; we did not find which takes the gain.
