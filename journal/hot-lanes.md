# A queue of its own for hot work

**Problem.** Under a flood of one topic, a bystander on the same link had a p99 of 4 to 7 times its usual one. Hot topics were shed early, but a
link was one queue at its receiver, and a queue must stand for 100 ms before anything is shed.

**Choice.** The sender marks hot work, and it travels in batches of its own. The receiver sorts batches into flows, and the scheduler that
already shared time among links shares it among flows. Each flow has its own delay, so hot work needs no special haste, and a topic that is alone on a node
is no longer refused early. A queue for every topic was only reasoned about: the receiver would have to decode each frame before it could
choose, and batches would shrink to one frame.

The bystander's p99 in ms, in the experiment of `docs/overload.md`. Alone it has about 55. Single runs:

| step | one topic: CPU, uplink | one user: CPU, uplink, disk | a minimal server: CPU, uplink |
|---|---|---|---|
| [admission at the origin](admission-at-the-origin.md) alone | 408, 227 | 182, 82, 178 | 132, 66 |
| flows; uplink batches of 1 ms; disk results read later in the turn | 92, 63 | 180, 126, 184 | 97, 59 |
| a session with most of the unanswered requests is hot | 102, 66 | 70, 53, not run | **6% refused**, 61 |
| a session is hot by its pace, and has its own line at the disk | 102, 63 | 75, 53, 87 | 119, 66 |

**Wrong guess.** Unanswered requests seemed the natural measure of a busy user. A steady user behind a slow keeper has many too. It was
demoted, grew slower, and had still more. We first put that run down to a busy machine, until it repeated exactly.

**Tried and dropped.** Letting a peer with an empty line skip the disk's backlog took its median from 65 to 60 ms, and left the p99 as it was.

**What is left** is the bundle. A keeper proves all of one or none, so it is served whole, and at 2 ms a record that is 10 ms or more. Smaller
bundles under load would mend this experiment and cost a real node, which takes microseconds a record, its efficiency just when it needs it. Not built.

## Repair filled the disk that admission had protected

A home that refused a crowding topic copied it from its fellows anyway: 97% of a small disk, in the simulator. Skipping the topic in
repair would make every comparison of logs differ for good. Instead that keeper comes last among the acting homes of the topic's span, and a spare stands in, which
keeps it under 85%. Leaving it out altogether would have stopped repair of the span's other topics once three keepers were crowded.
