# Knowing a good entry before a user needs it

**Problem.** The publish p99 of `main.toml` was either 95 or 133 ms. Lost packets alone make about 0.5% of publishes slow, so half a percent more decides it.

**The first guess was wrong.** We thought that nodes met freeloaders by chance, and probed each cell's entry after the start. On a bad seed nothing changed. A log of every choice of a third hop then showed the
same few nodes and one cell, for the whole run: each had one entry there, a freeloader, and a shortcut to all three of the cell's stores. A node asked for entries only at stores that it had no link to, so it never asked.
It now asks over the link.

| simulator, 20 s, 40,000 publishes | slower than 110 ms | third hops | p99 |
|---|---|---|---|
| seed 1, before | 1.61% | 468 | 133 ms |
| with probes only | 1.96% | 642 | 133 ms |
| and asking over links | 0.67% | 115 | 94 ms |
| seeds 2 and 3 | 0.49%, 0.58% | 80, 85 | 94 ms |

**The probes stay, for the full size.** There most requests are a node's first to their cell, and one entry in a hundred is a freeloader. Ten seconds of `harborline.toml` at 40,000 nodes had a p99 of 128 ms with only
54 third hops, which fits a first try that is refused. That run was not repeated with probes. With a fifth of 160 relays freeloading, no publish now meets one.

Sending a first request by both entries would need no probes, but doubles the work just when users come. Probes cost a node 63 small reads within 20 s of its first start, as many again over five minutes, and a checkpoint for each.

## What a start costs

The same run, before probes, with all nodes starting at once from one directory:

| | a node | a machine of 34 relays and 6 stores |
|---|---|---|
| dials until ready; until the load ended | 272; 352 | 22,000 to 28,000 link ends, each with a handshake and a credential |
| frames | 810, of 0.13 MB | 32,000 |
| links | relay 248, store 830, at most 1,769 | 13,400 |
| a relay's directory, which that run did not pull | 1.9 MB, 18,000 signatures | 65 MB, 610,000 |

Links and introductions need 231 dials. Many of the rest seem to be calls that an introducer refused, at its 500 a second, which machines that are short of CPU would not reach. At 2.6 ms a link end and 1.5 s a directory, a machine needs
100 to 125 s. That is an estimate, with no margin on two minutes. Relays that are given the directory as a file would save half of it.

One real relay among 6,000 stores, with probes and beside other work, spent 0.92 s of CPU until its first publish and 1.68 s until it had all its links (`idle_relay`).
It peaked at 28 MiB. In the next two minutes it still signed and probed, with 1.3 kB a second and 0.12% of a core.

Under load no entry stood out. The median relay sent 4.6 frames a second and the median store 37. The busiest origin sent 1,164, and the three homes of the hottest topic 630 to 850.
