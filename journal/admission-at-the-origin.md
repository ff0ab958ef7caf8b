# Refuse work where it starts

**Problem.** [Saturation collapsed the network](saturated-machines.md). It reproduces on one machine: 48 nodes with 14,000
subscriptions on two cores, which carry about 2,800 publishes a second. At five times that, there were 215,000 hedges for 246,000
requests, 9.6 copies stored for each acknowledgement, and 3,726 honest throttles. Sixteen seconds after the load had gone,
13% of publishes were still refused.

## What the runs showed

- **A refusal in mid-path saves nothing.** If any keeper has stored the message, repair later copies it to all three homes. Only the
  origin can refuse for free, and it knew nothing of the queues ahead.
- **Hedges followed a clamped estimate.** Once everything is slow, everything is hedged.
- **The longest queue was hidden.** A dump of each link showed a window of four packets with a megabyte behind it, inside QUIC. Our
  congestion controller had taken scheduling delay for a full path, and the meter looked only at what QUIC had not yet taken.
- **Shedding a delivery** ended its stream, and filling the gap cost more than the delivery.

## Design

Each proof carries the longest standing queue on its path, in one byte. An origin whose errands mostly meet long ones limits how
many it has under way. Hedges are earned by errands that met no queue.

| option | why not |
|---|---|
| infer the queue from latency | It needs a base latency for every path, and takes a dead node for load. Only reasoned about. |
| a limit for each group of keepers | With a least limit of one, 48 origins and 16 groups already exceed the capacity, and a quiet origin never learns. One slow keeper is the [back-off](shedding-load.md)'s job. Only reasoned about. |
| a deadline in each request | Clocks differ, so each hop would subtract its own wait, and the worst wait was one that no hop saw. With queues measured and short, little work outlives its caller. Only reasoned about. |
| always start slowly, as TCP does | It would soften the onset, but a busy node needs 650 errands under way from a cold start. Only reasoned about. |
| budget hedges only while strained | Built first. A flood made 2,387 hedges before anyone knew of the strain, against about 300 with an allowance that is always on. |
| count a denied hedge as a queue | Built. It gained nothing, and one keeper that never answered then closed the gate on its healthy fellows. A test of replayed deliveries caught that. |

## Tuning

The simulator has no CPU time, so a wrapper charges 2 ms for each frame (`overload/saturation.rs`). It carries about 800 requests a
second, repeats exactly, and takes seconds. Served in the first 4 s of a flood, of about 3,200 possible:

| the gate closes after | at 2x | at 5x |
|---|---|---|
| 22 slow errands | 1,539 | 637 |
| 300 ms of slow errands | 3,032 | 1,570 |

The rest needed real processes, since batching makes a node cheaper as its queue grows. Publishes a second, 12,000 offered, single runs:

| the gate's target | contributors' patience | window allows for the CPU's wait | served | after the flood |
|---|---|---|---|---|
| 50 ms | 200 ms | no | 2,600 to 3,300 | deliveries catch up in 12 s |
| 50 ms | 200 ms | twice the wait | 1,500 to 2,100 | in under 4 s |
| 50 ms | 200 ms | never cut for delay | 1,900 to 2,600 | in under 4 s |
| 100 ms | 200 ms | twice the wait | 2,000 to 3,100 | in 4 s |
| **100 ms** | **400 ms** | **twice the wait** | 3,000 to 4,300 | in under 4 s |

**Wrong guess.** The collapsed windows were the whole cause. Never cutting for delay, and nothing else, still collapsed. With the
gate they even looked better, because they starved deliveries and reads to the benefit of publishes. At 50 ms the gate also refused
up to 5% of a load that the network could carry.

**Still open.** A step to five times the capacity gets about half a second in before the first marks return, and that work is partly
wasted. A network of quiet origins, each with one errand under way, is protected only by the allowance and by shedding.
