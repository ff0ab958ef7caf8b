# Fairness as measured in the first release

These runs are of commit a06651c, before [allowances](allowances.md), with one node-wide gift.

All but `throughput` have 40 ms round trips and 2% loss. The settings are the defaults, except that the real runs of `busy-node`, `failures` and `throughput --rate 700000` had a `gift` of 200,000. Real processes shared one 32-core AMD EPYC with other heavy work.
A *hold* is an honest node's request that another [made wait](../docs/internals/ledger.md#waiting); as a rule it is then served another way.

## Workloads

`ledgerpost sim workloads/NAME.toml`, and `ledgerpost bench` for real processes. Shares are of the work served in the last third.

| workload | figure | target | simulated | real processes |
|---|---|---|---|---|
| `cheats` | adversaries' share | at most 5% | 0.04% | 0.06% |
| | share of the 10,000 sybils | at most 1% | under 0.01% | under 0.01% |
| | honest publishes acknowledged | 99.9% | 100% | 100% |
| | publish p99, against none | at most 1.25x | 1.00x: 133 ms in both | 1.05x: 141 and 134 ms |
| | history p99, against none | | 273 and 252 ms | 274 and 249 ms |
| | honest nodes' CPU and largest memory, against none | bounded | | 1,120 and 578 s; 94 and 82 MB |
| `main` | freeloaders' share | at most 5% | 0 | |
| | checkpoints' share of bytes | at most 5% | 0.02% | |
| `harborline --nodes 4000` | adversaries' share | at most 5% | 0.5%, all to sybils | |
| `busy-node` | checkpoints' share of bytes | at most 1% | 0.006% | 0.006% |
| | their signatures' share of CPU | at most 2% | | 0.04%, calculated at 94 µs a checkpoint |
| | publishes' locks and proofs, share of bytes | | | 1.5%, calculated at 32 B a copy and hop |

`cheats` needs 12 to 18 cores to itself. Three other runs, while other work took the CPU, acknowledged 86%, 96% and 99%; every request was answered, and no honest node was throttled or held.
Their honest nodes used 749 to 889 s. The run without adversaries was pinned to 16 cores.

| run | honest throttles | holds | link-hours |
|---|---|---|---|
| `cheats`, simulated | 0 | 8 | 21 |
| `cheats`, real | 0 | 0 | 22 |
| `main`, simulated | 0 | 0 | 75 |
| `harborline --nodes 4000`, simulated | 0 | 2 | 2,195 |
| `busy-node`, real | 0 | 0 | 12 |
| `failures`, real | 0 | 11,703 | 24 |
| `failures --nodes 28`, real, pinned to two cores | 0 | 61 | 5 |
| `throughput --rate 700000`, real, past what the nodes could do | 0 | 0 | |
| the same with 250,000 publishes/s, all through one node | 0 | 0 | |

Holds come mostly in a new link's first moments. In `failures`, all but 43 were between relays on the small side of the partition, where none can serve, and every
publish that counts was acknowledged.

## Scenarios

`cargo test -p ledgerpost-sim --test sim -- --nocapture` runs these.

| scenario | target | measured |
|---|---|---|
| a liar; replayed proofs, deliveries and checkpoints | no gain | 0 units |
| a non-signer that keeps hanging up | one window, 448,000 units | under 10,000 on each link, at 100 publishes/s |
| a tourist that will not sign, or will not serve | | under 200 units at a node, at 2,000 publishes/s (ledgers alone) |
| a freeloader | throttled, cut off, never ignored; recovers by serving | so, within a minute; a restart clears nothing |
| a cheat that stops signing, goes silent or pleads overload | told `over_quota` | after 106, 120 and 131 s |
| an honest node that cannot save for ten minutes | never blamed; recovers | so |
| honest relays cut off with three adversaries | no `429` | none in over 5,000 refusals |
| 2,000 sybils against 10 | at most 1.2x | 0.70x the copies, 0.42x the publishes |
| the same with 10,000 | at most 1.2x | 0.62x and 0.23x |
| an honest stranger in that flood | served, and earns standing | 29 of 29 publishes; a contributor or in credit |
| a store that discards | caught, and its copies made again | so, within 3 minutes |
| collusion, under a gift of 2,000 units/s | at most the gift | 1,457 units/s of credit |
| 5,000 publishes/s to each of three stores | checkpoints advance | in every 3 s |
| 4,000 refusals | ledgers equal, nothing charged | so |
| a store and a relay whose limits are below one message | routed around | 2,000 of 2,000 acknowledged, after 17 refusals |
| an upstream that crashes five times at 1,000 publishes/s | a loss within the window | 4,606 units |
| a minute's pause, and a clock 5 minutes off | not blocked, no extra gift | so |

## The soak

`cargo test --release -p ledgerpost-sim soak -- --ignored --nocapture` runs 32 networks of 44 honest nodes and 3 liars for a simulated day each.
Most links are quiet: a network carries 2 publishes/s, a page every 4 s and 176 subscriptions. Every 10 minutes one node loses power, one loses 40% of its packets for up
to 30 s, and one sends 200 publishes/s for 3 s.

There were **0 throttles and 9 holds in 400,709 link-hours**, against a target of 0 in 300,000. None of 5.3 million publishes was refused. The ratio check's
computed error rate is in [the ledger](../docs/internals/ledger.md#the-ratio-check).

| hour | 1 | 4 | 8 | 12 | 18 | 24 |
|---|---|---|---|---|---|---|
| largest debt on any link, in units | 3,257 | 4,124 | 4,169 | 4,266 | 4,510 | 4,973 |
| mean debt on a link | 300 | 930 | 1,410 | 1,660 | 1,830 | 1,900 |

The mean rises towards the 2,000 units or so that are never forgiven.

## Rules compared

In `workloads/gift-rules.toml`, one honest operator sends 5,000 publishes/s beside each kind of adversary. Adversaries' rates are for the last 20 s of 60.
In `workloads/gift-one-way.toml`, one sends 250,000 publishes/s to one topic. The rule in bold ships: no other passes both, and every rule that bounds the minimal server throttles an honest node or makes it store decoys.
[The journal](gift-rules.md) has the method and the choice. `journal/models/gift_rules.py` draws the plot from [the table](models/gift-rules.csv).

![Honest throttles, and what each adversary gets, under each rule](models/gift-rules.svg)

## Ledgers alone

These are ledgers alone, on simulated links with 40-80 ms round trips and 20-40 ms syncs:
`cargo test -p ledgerpost-ledger --test ledger -- --nocapture`.

| what | figure |
|---|---|
| checkpoints in 30 s from a cold start, at 100, 1,000 and 5,000 publishes/s on a link | 6, 19 and 24, of about 150 B each before framing |
| taken by a freeloader that asks for 126 units/s | 798 units |

A request costs the server's ledger 24 ns and the asker's 7 ns, on one warm account and one AMD EPYC core:
`cargo run --release -p ledgerpost-ledger --example costs`.
