# What grows with the network

**Problem.** Fifty machines carry their share of the load, but not the costs that depend on the network's size. These were measured alone, once each.

| what | among 2,000 nodes | among 40,000 | grows as |
|---|---|---|---|
| a relay's and a store's neighbours, and so a start, a return and a heal | up to 88 and 377 | 248 and 830 | the square root |
| checking the directory, at a first start only | | 0.63 s of a fast core and 2.1 MB, until the first publish | the stores |
| building the directory, in every node at each join, leave or vote | | 9 ms | the stores, times the changes |
| knocks at a tenth that is down | | up to 3 a second from a relay | the square root |
| a halted store's word to all its neighbours | 12 s | 26 s | the square root |
| the busiest origin | | 76% of a slow core | nearly the load |
| the busiest topic | | 43% to 59% of eight slow cores | nearly the load |

## A start

The `idle_relay` example has one relay among 6,000 stores. It served after 0.63 s of CPU, and had its 224 links after 1.17 s.
For 34 relays on a core of half that speed, with about a second each for packets, we estimate 65 s until they serve and 115 s until all is linked, before the six stores' share. **So two minutes are not assured.**

Serving before the directory is checked was not built. One false listing would make its author a keeper, and only a node's first start pays for the check.

A halted store told all its neighbours of each change, up to every 4 s. For six stores that is 2,500 packets a second, on a machine that is halted for want of CPU. It now tells 32 a second. That was computed, and not measured.

## A join

Six joins in a minute cost that relay 340 ms, of which 66 were its idle share. For 40 nodes that is 18% of a fast core. Half was building the directory, which searched the table three times for each store, with a hash each time.
One pass takes 9.2 ms for 23.4 (the best of 300; `cargo run --release -p ledgerpost-membership --example figures snapshot` times it together with building the table). The relay was not measured again. A quarter of the rest is hashing views and positions.
Changing the last directory in place would save nearly all, but evictions and further places depend on the whole ring, and two ways to build it could disagree.

## The busiest origin and topic

`busiest-origin.toml` and `busiest-topic.toml`, simulated with a machine for each node, at 170 µs a packet.

| | acknowledged | publish p99 | page p99 | delivery p99 | the busiest nodes |
|---|---|---|---|---|---|
| 500 publishes and pages a second from one node | all | 111 ms | 208 ms | | 76%, sending 2,060 packets a second |
| 170 of each in one topic with 300 subscribers | all | 168 ms | 367 ms | 355 ms | 59%, 59%, 58%, 55%, and four above 40% |

**Each holds alone, and neither fits on a core that is already half used.** The origin's requests go to 126 entries, so hardly two can share a packet. It needs a core of its own.
Its pages here are emptier than real ones. The topic's pages take 7,800 packets a second and its publishes 2,100, so pages are where to save.

**A mistake.** The topic's first run had six stores in its cell, where the real one has 94. The crowd could not spread, and four stores were at 88% to 95%.
