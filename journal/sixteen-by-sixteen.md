# What 40,000 nodes cost, and how links stay under their caps

**Problem.** The overlay had run on at most 16 cells, and the simulator had to hold 40,000 cores in 20 GiB. We
expected link matching on a 16 x 16 grid to fail: a relay has about 33 places for 30 cells of unequal size.

**That guess was wrong.** The first run linked up in 4 simulated seconds and served every publish, at 2.88 hops.
What failed was the caps, with 68 links on a relay and 287 on a store, and memory: 20.0 GiB after 6 s of traffic.

**Caps.** Two rules overshot. A relay could go 16 past its limit to replace an untrusted neighbour, and a
store counted its grid links as one a cell while it accepted 40.

| option | verdict |
|---|---|
| drop the untrusted neighbour instead | Reasoned only: a freeloader would collect a new allowance from each replacement. |
| a fixed reserve of 16 below the cap | Reasoned only: the full grid leaves 3 spare places, not 16. |
| **reserve a quarter of the spare places** | 62 neighbours on a relay and 252 on a store, at most. Mean hops went from 2.88 to 2.90. |

The count still read 85 and 292 at first, because it included visits. A node that seeks a neighbour holds a link
for 3 s to each one that turns it away. The status now tells neighbours from links.

**Memory.** We suspected subscriptions. A heap profile at 2,500 nodes (672 MB) put them third:

| what | MB | change |
|---|---|---|
| ledger accounts | 171 | The checkpoint is boxed, and an account that only records a visit is forgotten. |
| the table of links | 114 | Links are boxed, so the table's spare half is pointers. |
| channels, followers and their sinks | about 150 | None. |
| tables sized by the first seconds: greetings, dials, introductions | 42 | They shrink. |

That was not enough: `harborline.toml` reaches 25 GiB as its minute goes on. The growth was not profiled. The likely
parts are the logs and each channel's recent messages. Boxing the checkpoint helps only until a link has one.
