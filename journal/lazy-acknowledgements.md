# Acknowledge lone frames lazily

**Problem.** 4,000 nodes on 100 one-core machines missed the realistic p99, and a [lone frame cost two packets](packets-and-wake-ups.md).

**Where a core went,** counted by a temporary build. `harborline.toml`, for each machine and second:

| CPU, of 66% | | packets, of 3,700 | | frames, of 1,900 | |
|---|---|---|---|---|---|
| the test network's tunnel | 30% | with data | 1,810 | deliveries | 1,190 |
| 40 nodes, in 2,900 turns | 25% | bare acknowledgements | 1,380 | requests, answers and refusals | 430 |
| kernel threads | 7% | second copies | 190 | receipts | 170 |
| adversaries | 1.6% | probes, keep-alives | 100, 90 | beats | 90 |
| the load driver | 1% | stream credit, handshakes | 40, 30 | checkpoints, greetings | 30 |

The nodes' profile is flat. The host holds a machine back from about 75% on, and some hosts are half as slow again, not always the same ones.

**Options.**

| option | outcome |
|---|---|
| Ask QUIC for a longer delay | It allows at most a round trip. |
| A datagram protocol of our own beside QUIC | Only reasoned about: a second cipher and a second loss recovery. |
| Hold the acknowledgement, and skip QUIC's timers | Only reasoned about: the wait would enter the round trip estimate, and so every timer and the window. |
| The same, and stop that link's clock | Built. QUIC takes the time as an argument. A packet is routed twice, as its event holds the time. |

A loss then shows only at the next packet or after 4 s, so a lazy frame must be unlikely to be lost. A keeper's delivery comes
from two keepers anyway. Others are sent twice, and a copy costs about half of what an acknowledgement does, since it shares its wake-ups.

**Runs** on the same machines, whose hosts drifted by more than most steps gained.

| `harborline.toml` | sends a second | mean core | publish p99 |
|---|---|---|---|
| before | 3,120 | 66% | 364 ms |
| deliveries and receipts lazy, all copied | 2,360 | 61% | 388 |
| no copies for keepers' deliveries or receipts; proofs lazy too | 2,300 | 59% | 385, and 99.86% |
| receipts and proofs prompt again; [crowds shared](crowded-topics.md) | 2,360 | 61% | 344 |
| everything lazy while either end is short of CPU, with the fault below | 2,490 | 67% | 384 |
| that fault mended | 2,180 | 63% | 387 |
| [checkpoints spread out](checkpoint-exchange.md), and so inside the 60 s | | 66% | 447 |

So a third of the sends went, and **the realistic p99 did not improve**. It is set by the one or two machines that saturate: a publish
touches six, and a hedge answers at 360 ms. With no reads and a ninth of the deliveries the same publishes had a p99 of 146 ms.

It is kept for the stress load, whose frames are nearly all requests and proofs. At half of it, with laziness switched off in one
binary, the mean core was 89% busy and 87% were acknowledged. With it, the core was 72 to 76% busy, and 99.99% or more were in two runs. Two more
runs, on machines that were also signing for an earlier one, had 82% and 89%.

**Why not always.** Receipts are how a subscriber finds a dead source; lazy ones would take 5 to 9 s instead of at most 4. Lazy proofs would
put one publish in 500 on a hedge. Lazy requests would hide a dead next hop.

**Wrong guesses.**
- A lazy batch whose acknowledgement came only after a probe was counted as lost. Mostly the acknowledgement was, and the guard against bursts of loss then turned laziness off.
- Copies looked free, as both leave in one system call. The tunnel delays each by itself.

**Not tried.** A fourth lock in each request, so that the last relay could turn to a spare keeper after about 200 ms in all. That is the
only idea so far that beats a slow machine within 300 ms.
