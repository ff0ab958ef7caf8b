# What a flood costs a store

**Problem.** A flood of freeloaders and sybils raised the honest p99 by half, where the gate allows a quarter. And the bench could not say why: its adversaries took the honest nodes' cores, or starved at a low priority.

**The bench** now keeps a quarter of its cores for adversaries, and keeps them empty with `--no-adversaries`, so that the two runs compare. A fleet's adversaries still share their machines.

`cheats.toml` cut down to 16 nodes, 300 publishes a second and 400 sybils, on four cores for 25 s. One run each:

| adversaries | honest p50, ms | node CPU, s | the busiest node's |
|---|---|---|---|
| on the same four cores | 92 | 38.0 | 6.4 |
| **on one core, and the rest on three** | 49 | 36.2 | 6.7 |
| none, and the rest on three | 49 | 24.3 | 4.3 |

Other work disturbed all three, whose p99s were 0.8 to 1.2 s. **So the gate of 1.25 times was not measured.** The flood still costs the busiest store a tenth of a core.

**A profile** of four stores under a heavier flood was flat, in percent of their samples:

| | |
|---|---|
| X25519, which is mostly strangers' handshakes | 4.8 |
| looking for each link that ended in every feed and ear | 3.5 |
| admitting or refusing a request | no function above 0.3 |

The search is gone for links that are in none, which was not timed. It grew with a store's topics, and a heal paid it too.

A refusal is dear as any packet is, and each needs one so as to stay explicit. Only reasoned: refusals could wait for company, at the price of an honest relay's quick turn to a spare.
A handshake must be paid for before the caller's key is known. A smaller budget for strangers would also hold up a cold start, in which every member is one.
