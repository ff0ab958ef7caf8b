# Two hops on many links, against three on few

**Problem.** On one-core machines a publish's p99 was 682 ms, and the cost was packets. The grid of rows and columns kept a relay under 64 links,
because each link cost keep-alives. It paid with a third hop, and with quotas, gap reports and a split at the origin that served only to stay under the caps.
Once an idle link costs no packet, that trade is the wrong way round.

**Options.**

| | links of a relay, at 6,000 stores | verdict |
|---|---|---|
| three hops on a 16 x 16 grid | 58 | Measured below. Last at 3df86a0. |
| one row, one entry a cell | 161 | Reasoned only. Every lost packet's hedge and every dead entry is a third hop, and a perfect matching needs the gap reports back. |
| **one row, two entries a cell** | 224 | Chosen. Each node dials one and is dialed by about one, so no matching is needed. |
| only stores are entries | 32 | Reasoned only. Links are computable and far fewer. But a relay would then serve nobody, so an honest one and a freeloader would look alike. |
| one cell | 6,000 | Reasoned only. One hop, and it would win at 600 stores, but a store would hold 40,000 links. |

**Measured** in the simulator, on the same seeds, at 3df86a0 and with this change alone. It has no CPU time, so latencies are floors.

| | three hops | two hops |
|---|---|---|
| `harborline.toml` at 4,000 nodes, 30 s: publish p50, p99 | 130, 136 ms | 89, 92 ms |
| delivery p99, history p99 | 211, 381 ms | 169, 290 ms |
| hops; bytes for a publish; sends for a delivery | 2.65; 93 kB; 3.3 | 1.94; 81 kB; 3.0 |
| neighbours of a relay, and of a store | 46, 181 | 77, 327 |
| dials of a node at the start | 48 | 71 |
| freeloaders' share of the last third of 60 s | 0 | **4.0%** |
| `main.toml`, 30 s: publish p99; hops; bytes | 135 ms; 2.21; 31 kB | 93 ms; 1.84; 27 kB |
| `harborline-churn.toml` at 4,000 nodes: acknowledged | 98.55% | 98.59% |
| its delivery p99, before streams had a beat of their own | 2.0 s | **8.1 s** |

On 100 real machines 0.66% of publishes took a third hop, while they were overloaded.

**What it costs.** A freeloader collects an opening allowance from each link, about five requests, so more links feed it longer. And silence hides a dead source.

**Cells.** A relay has `stores / cells` keepers and `2 x cells` entries, which is least at the root of half the stores. The count stays a power of two, so
that growth splits cells and does not shuffle them. A store at a cell's edge simply takes both cells' nodes: the quota for foreign clients, which caused a third of the old fourth hops, is gone.

**Even entries.** One store introduces for each pair of cells, and names the node that it has named least lately. A cursor into its list of links was the first idea, and skips
newcomers whenever callers run ahead of them. At 4,000 nodes that start together, no relay has more than 86 neighbours for a mean of 77. Through one address it is 116 for 72, since the first to come are named most.

**Gossip** told every link of each new directory. That would be 13 million packets for one join. Now a relay hears from the five keepers of its own position, and stores tell a few dozen of each other.

**Strangers.** Each throwaway identity dialed 71 nodes. Three links were tried, and an honest stranger then had half its publishes refused: a second relay takes no work whose operator it cannot name.
So it takes one store in each cell, without an introduction, which is 18 dials.

**A cold start** was thought to be the price, and is not the larger part. One relay among 6,000 stores spent 1.43 s of CPU on the directory and 0.2 s on its 224 links. Signatures were 70% of the first.
aws-lc verified no faster than dalek (48 against 41 µs). dalek's own batch check can accept what its single check refuses, which would let a member split the directory. So all
membership signatures follow ZIP 215, where the two agree, and the directory takes 0.59 s. Both figures were taken beside other work.

**At the full size** (simulator, `harborline-join.toml`, 7c4f51c, one run), 40,000 nodes that know one address were ready after 86 s, as with three hops: the first node's 500 handshakes a second set the pace.
Each made 237 dials, against 124. The publish p99 was 94 ms, at 1.98 hops. A relay had 231 neighbours on average and 387 at most; a store 826 and 1,594. The simulator took 30 GB, where it had taken 20.
A real relay with 6,000 stores and 224 neighbours peaked at 30 MiB, and at rest sent 1 byte a second (`idle_relay`, with no subscriptions).

A machine of 40 nodes would then check 34 directories (20 s, and 71 MB) and greet about 19,000 link ends, at perhaps 1.7 ms each (32 s). That is an estimate; it was not run.

**Guests.** Choosing whom to displace among strangers that had stayed a second made the one honest stranger the only candidate in a flood. On one seed in six it lost every link.
Now the least useful is chosen first, and the newcomer waits if that one may not go yet.

**Open: freeloaders bring the third hop back on `main.toml`.** At 84a5f95 its simulated p99 is 94 ms without them and 133 ms with them, over 20 s and over 60 s; it was 93 ms with them when two hops landed.
In the first 12 s about 3% of publishes took three hops, and nearly every failed try went through a neighbour that had never served. The likely cause is a node whose two entries in a cell are both freeloaders,
which the ledger, now that it probes less, does not convict, so no third is sought. That is not shown. Two remedies left the p99 of a 30 s run at 133 ms, and were dropped: not counting an entry that has only failed, and a penalty
for never having served that exceeds the noise.

## Finding entries, and the limits on links

To find entries, a node asks a store of the other cell, which names the nodes of its cell in turn. The node tests each entry with an empty read, and replaces one that fails three times.

Each kind of peer has its own limit, so a flood of one kind cannot displace another.

| the peer is | most links |
|---|---|
| a keeper of our cell | all |
| a node of a cell whose topics this store keeps | 4,096 |
| an entry | 4 for each cell, and 32 more |
| on a *shortcut*, which carries only a store's streams | 64 dialed, 2,048 accepted |
| a visiting member, which is given no work | 64 |
| a stranger | 32 |
