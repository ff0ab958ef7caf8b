# A queue of its own for hot work

**Problem.** Under a flood of one topic, a bystander on the same link had a p99 of 4 to 7 times its usual one. Hot topics were shed early, but a
link was one queue at its receiver, and a queue must stand for 100 ms before anything is shed.

**Choice.** The sender marks hot work, and it travels in batches of its own. The receiver sorts batches into flows, and the scheduler that
already shared time among links shares it among flows. Each flow has its own delay, so hot work needs no special haste, and a topic that is alone on a node
is no longer refused early. A queue for every topic was only reasoned about: the receiver would have to decode each frame before it could
choose, and batches would shrink to one frame.

The bystander's p99 in ms, in the experiment of `docs/internals/overload.md`. Alone it has about 55. Single runs:

| step | one topic: CPU, uplink | one user: CPU, uplink, disk | a minimal server: CPU, uplink |
|---|---|---|---|
| [admission at the origin](admission-at-the-origin.md) alone | 408, 227 | 182, 82, 178 | 132, 66 |
| flows; uplink batches of 1 ms; disk results read later in the turn | 92, 63 | 180, 126, 184 | 97, 59 |
| a session with most of the unanswered requests is hot | 102, 66 | 70, 53, not run | **6% refused**, 61 |
| a session is hot by its pace, and has its own line at the disk | 102, 63 | 75, 53, 87 | 119, 66 |

**Wrong guess.** Unanswered requests seemed the natural measure of a busy user. A steady user behind a slow keeper has many too. It was
demoted, grew slower, and had still more. We first put that run down to a busy machine, until it repeated exactly.

**Tried and dropped.** Letting a peer with an empty line skip the disk's backlog took its median from 65 to 60 ms, and left the p99 as it was.

## Smaller bundles

A keeper proves all of a bundle or none, so it is served whole, and at 2 ms a record that is 10 ms or more. We had thought that smaller bundles under load must cost a real node its
efficiency. Not if they are sized in time: what the origin gets acknowledged in 2 ms is a full bundle from 16,000 publishes a second. Shrinking them only once the origin's gate has closed was
reasoned to be too late, since a flood's first half second is 5% of the run.

The bystander's p99 in ms, in single runs. Alone it has 51 to 54. All but the last row leave out the creditor's phases.

| step | CPU: topic, user, minimal server | disk: the same |
|---|---|---|
| before | 94, 72, 108 | 357, 457, 114, and 12 refused |
| bundles of 2 ms | 63, 58, 63 | 2% refused, 380, 93 |
| the disk's depth grows only when it is used | | 81, 77, 71 |
| half the least depth, and half the queueing: dropped | | 77, 102, 68 |
| a burst's bundles double after the first four | 71, 58, 64 | 74, 86, 74 |

The first row's disk was far worse than we had published. Quick writes on an idle disk were taken to promise the same speed for a deep queue, and the flood then filled it. We guess that repair, still busy
from the creditor's phases, had hidden that. The last row gives a little back, so that a cold burst of 320 publishes does not go as 320 requests.

At 700,000 publishes a second on three nodes, six alternating runs gave 133,000 to 160,000 publishes a CPU-second without these bundles and 144,000 to 162,000 with them. On that busy machine the p99 was 27 to 57 ms without, with two runs that refused over 1%,
and 60 to 351 ms with, with one that refused 1%. So a small cost in the tail is not ruled out.

## Repair filled the disk that admission had protected

A home that refused a crowding topic copied it from its fellows anyway: 97% of a small disk, in the simulator. Skipping the topic in
repair would make every comparison of logs differ for good. Instead that keeper comes last among the acting homes of the topic's span, and a spare stands in, which
keeps it under 85%. Leaving it out altogether would have stopped repair of the span's other topics once three keepers were crowded.
