# Agreement waits for no window, no slowness and no busy callee

**Problem.** Among 40,000 real nodes, 16 links disagreed on their checkpoint 10 s after a heal. All had an end on a machine that was cut off or very busy.

**Reproducing it.** The simulator ran 160 nodes with the real transport on eight machines, and cut one off for 14 s. Each link signed every 6 s, so that the cut found signatures on their way, as it does in a large network.
Fifteen of the real 16 were first checkpoints, but in a run of a minute nearly all are. We found no cause of their own.

**Causes.** Each rule that spares a slow machine had also applied to a countersignature.

| rule | how long it could take | now |
|---|---|---|
| A resend waits for the peer's backlog, and backs off with slowness. A slow link also outlives a cut. | 15 s, then 24 s | What goes first is sent again every second. That counts as a try, so a dead link ends as before. |
| Nothing leaves while the window is full, and after a cut it is. | the same | What goes first leaves anyway. So does a packet for the ping of the end that waits. |
| A node that is 400 ms behind ignores callers. | while it is | It answers a call that is marked as pressing. The mark is a bit that 0.4.0 only echoes. |
| The end that countersigned calls again only if the link ended within 10 s of that. A slow link takes up to 32 s to end. | until the other end noticed, 1 to 4 s after the heal | The 10 s count to the peer's last word. |

Ends that were still behind after 10 s, with seed 1. The first three changes were made together, and were not measured apart.

| a packet's cost in µs: one machine, six others, the cut one | before | with the first three |
|---|---|---|
| 400, 400, 400 | 1 | 0; all agreed after 5 s |
| 700, 400, 800 | 11 | 0; after 6.5 s, with all four |
| 1,200, 400, 800 | 10 | 0; after 10 s |
| 1,500, 900, 1,500 | 25 | 1 |
| 2,000, 400, 1,500 | 90 | 45 |

**What is left.** In the last two rows a machine's nodes got a turn only every 4 to 8 s. The traces show the countersignature being read in the first turn after the heal, and its sync being reported in the second.
A new link takes a third turn. So the promise needs a turn about every 2 s, which is a known issue, with the last row as its test. Four more seeds with milder loads, traced from 6 s on, had at most three ends behind then.

| option | verdict |
|---|---|
| a bare datagram with the checkpoint, which needs no link | Reasoned: it saves one turn of three. But it needs its own sealing, a limit on checking strangers' signatures, and adoption into a closed account. |
| a cap of 2 s on every resend | Reasoned: a store with 800 links would get 400 packets a second just when it is behind. |
| answering all callers, however far behind | [Why not](links-at-the-cpus-pace.md). |
| 35 s in place of those 10 s | Built. A busy link would be called without limit after any end, and a test that forbids it failed. |

**Cost.** Nothing in calm. A link with a signature under way sends a packet a second while it is cut, for 32 s at most. Anybody can mark a call, and then gets what the limits on handshakes allow.

**Tests.** `checkpoints_agree_within_ten_seconds_of_a_heal_on_overworked_machines`, `what_goes_first_comes_a_second_after_a_heal…` and `a_node_that_is_far_behind_answers_only_a_pressing_call`.
