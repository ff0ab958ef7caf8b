# What a shared core does to the overload rules

**Problem.** The rules were tuned on networks that were idle or flooded. A core with 40 nodes is in between: all work waits some tens of milliseconds, and none of it is overload.
Reading the rules with that in mind gave three suspects. Each then failed a test in the simulator (`overload/sharing.rs`).

| rule | what it did | now |
|---|---|---|
| the gate grew only at queues under 25 ms | An origin with 450 publishes and 450 pages a second kept a limit of 16, and fell seconds behind. | It grows by as much as the queue is short of 100 ms. |
| a hot topic had a fiftieth of the patience, 8 ms | At a queue of 30 ms, a topic with a tenth of all publishes had 756 of its 800 refused. | An eighth. A crowd on one topic may now cost that keeper's other users 50 ms. |
| the gate heeded an errand's longest queue | One slow store of four had 1,874 of 2,300 publishes refused, though three were idle. | A queue that only one of the proofs met is ignored, where there is a spare. |

Always heeding the second longest queue [lost a third of the goodput](whose-debt.md#an-overloaded-keeper-was-worse-than-a-dead-one). Bundles of a hot topic still heed the longest, since only the keeper that feeds it knows its subscribers' pace.
We also built a penalty for a slow relay, found no case that needed it, and dropped it.

## Refusing was not free

The simulator charges nothing for a refusal at the origin, and showed no loss of goodput at 20 times the capacity. Real processes did: the gateway had signed and sealed each publish, and woken the core, before the gate refused it.
80 nodes on two cores, with the load made elsewhere, beside other work:

| offered a second | 2,000 | 5,000 | 8,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| acknowledged a second, before | 1,610 | 1,780 | | 670 | 490 |
| with the brake | 1,400 | | 1,140 | | 1,410 |

These are single runs of 10 s, onset included, and the machine's load average moved between 38 and 112. A later series with the brake, at a steadier 80, gave 1,580 and 1,790 at 2,500 a second,
1,380 at 8,000 and 900 at 32,000. **So 90% of the best is still missed:** about 80% at five times the capacity, and 55% at twenty. We suspect the first second, in which no refusal has
yet applied the brake, and the cost of reading and answering each request at all. We did not measure them apart.

| option | verdict |
|---|---|
| the core tells the gateway that its gate is shut | Reasoned: a new path through the shell, for news that the refusals already carry. |
| stop reading the connection | Reasoned: requests then grow old unseen, and nobody is told. |
| **each session keeps as many requests unanswered as the core held at its last refusal** | Chosen. It is also read only ten times a second, so refusals share their system calls. |

One connection may carry many topics, so the hot gate has a refusal of its own, which brakes nothing.

## Bystanders

With equal shares, a light user's own bursts take twice as long beside a flood, which alone is most of the 13 ms that the target allows. The fair queue now lets a rested flow go first for one burst.
The disk's lines use that same queue in place of their own. The rest was the onset: 13 to 17 requests of a flood got in among the ordinary ones before its topic was hot, and now 7 do.

The bystander's p99 against its p99 alone, on a quiet machine, one run (44cd9e9). [Before](one-window-one-budget.md#bystanders) it was up to 1.8.

| flood | CPU | uplink | disk |
|---|---|---|---|
| one topic | 1.12 | 1.33 | 1.27 |
| one user | 1.21 | 1.16 | 1.22 |
| a minimal server | 1.10 | 1.08 | 1.33 |

At the uplink the flooded topic used up the share of the bystander's own link. Hot frames have had their own turns since, which took the median from 53 to 50 ms on a busy machine.
The disk's misses are the three writes that it holds. Letting a light line pass the backlog gained nothing, and let a user's burst pass too. Half the least depth showed no gain above the noise, and cost 4% of the work.

## The stress load

30 imitated machines of 40 nodes acknowledged all of it, at a p99 of 101 ms and 51% of their CPU (44cd9e9). A publish took 19.4 packets, of which 7.6 were second copies and 2.3 acknowledgements.
Both give way as the CPU fills: on four cores, at one, two and three times that load, a publish took 16.5, 13.7 and 9.2 packets. Real machines pay more for a packet, and have not run this.

Designs with fewer than eight packets were only reasoned about:

- **The first keeper passes the message to its fellows.** Their links carry 33 requests a second, so a wait of 30 ms would save about two packets, for a third hop.
- **Few entries for each cell,** so that their links to the keepers batch. One core would then take 2,600 publishes a second.
- **Checking a sample of origins' credentials.** At the full size a cold keeper checks two signatures for nearly every request, perhaps a tenth of its work. But it remembers 100,000, so the cost passes in minutes, and sampling would let a relay charge others for good.

## The size of the rules

Counting the files that decide on queues, retries and shedding in the core, the ledger, the transport and the gateway gives 18 files with 87 constants. The same choice of files in 0.1.0 gives 23 with 87,
where an earlier count had 22 with 91. So there are fewer files, and one fair queue where there were two, but no fewer numbers to tune.
