# Shedding by class without knowing the capacity

**Problem.** At ten times a node's capacity, creditors must lose nothing and wait at most twice as long, and the node must stay
90% useful. One slow sync must refuse no honest peer. Capacity differs by machine, by resource and by mix of work.

## First design: estimate the capacity

The ledger took the node's longest queueing delay, estimated capacity from the work finished, and shared a budget by class and then
max-min. Fixed delay thresholds were reasoned about and dropped: the marginal class would flip between all and nothing, and its
loudest peer take it all. Against one modelled queue, the third estimator tried gave creditors 100% and a p99 wait of 61-76 ms once
settled, after an onset of up to 2.8 s.

On real processes it collapsed. The experiment is the one in `docs/internals/overload.md`; unloaded, the creditor's p99 is 55 ms.

| shortage | creditor's p99 at 2x, 10x | useful work at 2x, 10x | a light user, 4 s after the flood |
|---|---|---|---|
| CPU | 2,707 and 2,484 ms | 62%, 32% | 0% served, and convicted by the target |
| disk | 821 and 582 ms | 98%, 30% | 4% served |
| uplink | 63 and 55 ms | 86%, 82% | 100% served |

The model had left out what the rest of the system does. These causes come from reading the code, and were not isolated one by one:

- An origin tried a refused publish six times, partly through the other keepers, who were better placed than it was.
- Refusing was taken to cost a fiftieth of serving. At a fifth, refusing ten times the capacity takes two whole CPUs.
- What the target refused, the other two keepers had stored. Repair then copied it in, past admission.
- A creditor's one request waited behind whole batches from others, and behind all that the disk had been given.
- For an uplink, "finished" was counted on joining the queue, so the estimate measured admission.

## Keeping the estimate, and fixing the rest

Senders backed off, the disk's queue was ordered by class, and batches were read in slices. At 2x that was enough. At 10x the CPU was
33% useful, and the uplink fell to 72%. Our guess is that backing off hides demand from the estimator, and two loops fought. We did not tune it.

## Chosen: each link's own queue

Links were already served by rank, so the queue forms by itself on exactly the links that there is no room for. Refusing by that
link's delay needs no estimate, and cannot leave the node idle. The objection to thresholds holds only for one shared queue. It
replaced 190 lines of controller with a table, and repair's copies joined the disk's lines.

| step | CPU at 10x: p99, useful | disk at 10x: useful | what showed it |
|---|---|---|---|
| thresholds for each link | 155 ms, 82% | 92% | |
| publishes travel in bundles | 182 ms | 88% | a minimal server's turns were bundles, and a bystander's single requests: 63% served |
| a long line is also judged by its bytes | 92 ms, 85% | 94% | less of the onset is left for repair. The slow CPU's model was corrected for bundles here |
| turns weighed by their cost | 94 ms, 88% | 97% | the bystander is 100% served |

These are single runs on a machine with a load average of 60 or more. Differences of a few points are noise.

As a check on false alarms, `busy-node.toml` ran twice on each design, unoptimised, on that same starved machine. The first
acknowledged 24% and 87% of publishes; this one 78% and 91%.

## Smaller decisions

**The disk's depth.** A fixed depth starves a fast disk or queues on a slow one. Best rate times least latency was reasoned about
and dropped, since one lucky sync would pin it low. It follows the mean time of lightly loaded writes, and rises faster than it falls. Halving its
floor to 16 KiB took a creditor's median from 70 to 61 ms.

**Hot topics.** A queue for each topic would not shorten a link's one queue, and hashed lanes would punish one innocent topic in sixteen
(both only reasoned about). Eight counters name the hot topics, which get a twenty-fifth of the patience. A bystander on the same link is then
served, but misses 1.25x: a queue must stand for 100 ms before anything is shed, and at 10x that is a second of work. The
price is that a topic which is alone on a busy node is refused early.

[Flows of their own](hot-lanes.md) have since replaced that for all work that its sender knows to be hot.

**Streams.** A subscriber whose deliveries were all shed made 697 subscriptions and reads in 30 simulated seconds. Refusing the
subscription too made it 371, a pause after the second loss 91, and both 89.

**Room.** A topic refused for crowding still filled 94% of the disk, by repair from the keepers that took it, and a bystander lost 19% of its publishes.
Backing off from a full keeper stops that at the origin: 82%, and none lost. A peer's ration also fell to nothing at 100% of the
disk, though publishes stop at 95%. Having repair skip a crowding topic was not tried: it would weaken promise 1.

**Conviction.** A node that sheds a neighbour for 12 s while it takes from it would fail that neighbour's ratio check. Excusing refusals for
overload would excuse every freeloader. Serving one request every 750 ms passes the check instead. That it does shows how little the check asks.
