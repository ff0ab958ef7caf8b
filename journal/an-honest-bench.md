# An honest bench

**Problem.** The imitation of small machines passed a release that collapsed on real ones. And a page of the bench held 10 messages, with 41% empty, where a month would fill them all.

## Slow machines

`scripts/slow_machines.py` charges CPU for each datagram. CI cannot time, so it [counts in the simulator](slow-machines-in-the-simulator.md).
Each cell has three runs on a quiet machine, in turn with 04958a8: the share acknowledged, and packets a publish.

| commit | by default | `--cost-us 175` | delivery p99 by default |
|---|---|---|---|
| 04958a8, beside the next row | 82%, 82%, 83%; 260, 253, 270 | 35%, 39%, 37%; 300, 296, 300 | 47 to 67 s |
| 1ab6ec4: each link's own delay, and tips that ride along | all; 113, 110, 113 | 99.1%, 89.4%, 93.6%; 124, 200, 158 | 572, 576, 568 ms |
| f9a0398: also a budget for hedges, merging and later acknowledgements | all; 110, 111, 111 | 99.97%, 99.88%, 99.97%; 114, 115, 111 | 664, 740, 688 ms |

So the last step traded the delivery gate on a usual day for a network that holds beside a saturated machine.

**A wrong guess.** Runs of 1ab6ec4 reported 1,400 to 2,800 requests of sybils that were never answered. Sybils run at low priority, and had seemed to starve before.
But the cores were half idle. Each sybil has a new key, and was [waiting to read its revocations](revocations-in-the-network.md). So that row lacks much of the sybils' load.
With that mended, nine runs of nine had no unanswered request, and their priority is unchanged.

## A past for each topic

| option | |
|---|---|
| Write the stores' logs before they start | Quickest, but the lab would have to forge arrivals and replica state. Not built. |
| Put the past in the schedule | Every machine's checker would keep 60 million more publishes. Not built. |
| **Publish it through the API, with payloads that the plan decides** | Chosen. One node publishes a topic's in order, so any checker can tell a forged or a missing one with no memory. |

24 nodes of a development build published 36,000 such messages and made 7,150 subscriptions in 8 s. `fleet drive` has not run with a past yet.

## The polling of the emulated delay

It was thought to be 30% of the CPU that the bench reports. `main.toml` for 30 s, in turn, took 515, 510 and 442 CPU-seconds on 04958a8, and 509, 437 and 443 on 4aff698, which does not poll.
The host was contended in the first three runs, so there is no gain: 7.4 ms a publish on both. Other changes may have spent what it saved; it was not timed alone. The largest node grew from 56 to 69 MB.
