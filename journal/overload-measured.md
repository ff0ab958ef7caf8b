# Overload in 0.1.0, as measured

These are the runs of release 0.1.0. [Later ones](one-window-one-budget.md) changed the origin's gate, hedging and backing off.

All figures are from one shared 32-core AMD EPYC machine, unless they say simulated. **Bold** misses its target.

## A saturated network

```sh
taskset -c 0,1 ledgerpost bench workloads/saturation.toml --record FILE    # `factor` is 7, 14 or 35
```

48 nodes with 14,000 subscriptions share two cores, and 1x is 2,800 publishes a second beside 400 pages, which nearly fills them. The driver's threads were moved
to other cores. Each column is one run, with a flood of 16 s. Ranges are over its stretches of 4 s.

| load | 1x | 2x | 5x |
|---|---|---|---|
| publishes acknowledged a second | all | 3,170 to 4,020 | 1,840 in the first 4 s, then 3,020 to 3,490 |
| their p99 | 0.2 s | 1.3 to 1.5 s | 4.6 s, then 1.4 to 1.6 s |
| delivery p99 | 0.2 s | 0.9 to 1.0 s | 3.2 s, then 1.0 s |
| the median refusal takes | | 0.1 s | 0.1 s |
| publishes acknowledged in the 4 s after the flood, and from then on | 100%, 100% | 99.3%, 100% | 97.7%, 100% |

Every request was answered, every delivery arrived, and no honest node was throttled.

On the same cores, at 1,000 publishes and 1,000 pages a second, a tenth of the nodes were killed for 8 s and then a tenth cut off for 6 s. Latency
was back to normal 4 s after the heal. 0.7% of publishes were refused as `unavailable`, as three of the killed stores shared topics.

## A dead or frozen node

The target is that no publish through a live node is refused or takes over 1 s. Each run freezes one node for 5 s and later kills another.

| `workloads/` | publishes/s | refused | slowest |
|---|---|---|---|
| `stalls.toml`: stores | 500,000 | none, in two runs | 119 and 278 ms |
| `stalls-relays.toml`: relays, at 1.25 hops | 150,000 | none | 76 ms |
| `stalls-far.toml`: both, with 40 ms round trips; p99 is 143 ms | 800 | none | 332 ms |

In the simulator, with 40 ms round trips and no loss, the slowest publish after one fault took:

| network | before the fault | a store | a mere relay |
|---|---|---|---|
| one cell | 52 ms | 126 to 190 ms: the hedge's wait and one round trip | no change |
| 80 nodes in 16 cells, over 24 faults | 137 ms | 218 to **367 ms**, and 292 at the median | up to 211 ms |

The aim there is about one more round trip. A dead relay costs the two that it takes to notice. A dead keeper costs another trip along the whole
path as well, since only the origin can ask a spare. At 2% loss, which makes nodes wait longer, the worst were 339 and 582 ms.

In `stalls-far.toml`, 99.9% of deliveries between live nodes took under 340 ms, and the slowest 2.1 s. A subscriber notices a dead source only when it sends it something.

## One overloaded store

```sh
cargo build --release -p ledgerpost -p ledgerpost-lab --bin ledgerpost --example overload
target/release/examples/overload target/release/ledgerpost /dev/shm/trial cpu    # or uplink, disk, room
```

It starts three stores and five relays as real processes, with 40 ms round trips, and drives them through the API. One store, the
target, can serve 500 requests a second. Every publish needs it. The ledger's limits are lifted, so that only
these rules protect it.

| shortage | the target has | requests |
|---|---|---|
| CPU | [`request_time`](../docs/configuration.md#impairment) of 2 ms | publishes of 250 B |
| uplink | `uplink` of 4 MB/s | pages of 8 KB; the other stores answer those that it refuses |
| disk | [`disk`](../docs/configuration.md#impairment) of 4 MB/s | publishes of 8 KB |

Each figure is one run of 10 s, flood's onset included, at a load average of 30 to 55. Those in brackets leave out the first 2 s.

### Creditors come first

A peer in credit asks for a quarter of the capacity. Two contributors and a freeloader ask for the rest of the load.

| shortage | load | creditor served (99.9%) | its p99, against unloaded (2x) | useful work (90%) |
|---|---|---|---|---|
| CPU | 2x | 100% | 58 ms, 1.09x | 98% |
| CPU | 10x | 100% | 58 ms, 1.09x | 95% (99%) |
| uplink | 2x | 100% | 55 ms, 1.10x | 99% |
| uplink | 10x | 100% | 56 ms, 1.12x | 99% |
| disk | 2x | 100% | 66 ms, 1.25x | 99% |
| disk | 10x | 100% | 67 ms, 1.26x | 97% |

The contributors shared the rest, and the freeloader got next to nothing. Every other request was refused aloud, and the honest nodes still trusted one another afterwards. For the uplink, useful work is the share of the cap
that was sent, which includes QUIC's overhead and answers that came too late.

### Nobody starves the rest

A contributor's user asks for a quarter of the capacity, while another asks for ten times it. The target for its p99 is 1.25 times what it is alone.

| flood | CPU (alone: 54 ms) | uplink (51 ms) | disk (53 ms) |
|---|---|---|---|
| one topic, half of it through the same node | **71 ms, 1.31x** (59) | **65 ms, 1.27x** | **74 ms, 1.4x** |
| one user of the same node, held to the default rate | 58 ms, 1.07x | 53 ms, 1.04x | **86 ms, 1.6x** |
| a minimal server | 64 ms, 1.19x | 64 ms, 1.25x | **74 ms, 1.4x** |

None of that user's requests was refused. The target allows 13 ms, and one request takes this store 2 ms. A write waits for the sync under way, and then shares its own with others.
The disk is compared with the creditor's unloaded time; measured between the floods, while repair is at work, the user alone had 62 ms.

With `room`, the target has 40 MB, and is offered 60 MB in a minute.

| flood | stopped at | a light user served meanwhile (all) |
|---|---|---|
| one topic | 82% of the disk | 100% |
| a minimal server | 89% | 100% |

## One topic's ceiling

Publishes come over many links and a subscriber has one. So a keeper that feeds a topic more than 8 MiB a second reports the longest queue on its
subscribers' links, and origins slow down. Past 400 ms it refuses. A slow subscriber can hold a topic to that rate, but no lower.

`ledgerpost bench workloads/hot-topic.toml --rate N`: 250 B messages, two subscribers, and one run of each. Every delivery arrived.

| publishes/s | acknowledged | publish p99 | delivery p99 |
|---|---|---|---|
| 20,000 | 100% | 80 ms | 93 ms |
| 40,000 | 87%, or 35,000/s | refused | 514 ms |
| 80,000 | 51%, or 40,000/s | refused | 552 ms |

`hot-topic-faults.toml` has 20,000 a second and eight subscribers, of which one is paused and another, a store, killed for 4 s. Every delivery arrived,
17 of 1.4 million came again, and their p99 was 104 ms. That leaves out the two nodes' own subscribers while they catch up.
They read history at about 15,000 messages a second beside the live ones, which come [out of turn](../docs/internals/streams.md#limits) meanwhile.
