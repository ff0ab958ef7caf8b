# What one dead node costs a publish

## At peak: the refusals were not about the dead store

`stalls.toml` refused 0.4%. A timeline for each node put all of it on one live store, 3 s after the kill, and a trace named the rule: its own
users' commands had waited too long. Its core was at 95% for a second, and a profile showed repair comparing logs. A node that was behind
gave its users 16 KiB a turn against its peers' 256 KiB, so users alone were refused, though peers had spares to turn to.

| users' share when behind | refused at 300,000 a second | slowest |
|---|---|---|
| 16 KiB | 1.4% | 606 ms |
| 64 KiB | none, twice | 300 and 166 ms |

At 500,000 a second, 0.9% and 0.2% were still refused: one of repair's frames can take milliseconds, and users got one share for that whole turn.
With a share for each millisecond, and bulk read at a sixteenth of a link's share in place of a quarter, two runs refused none.

The small share had kept a node from [starting more than it finished](event-loop.md). The [gate](admission-at-the-origin.md) now does that.

## On relayed paths: one dead node cost three hedges

The slowest publish after one fault, in the simulator: 80 nodes in 16 cells, no loss, 137 ms before the fault.

| fault | before | after |
|---|---|---|
| a relay killed or frozen | 325 to 360 ms | 320 to 342 ms |
| a store killed or frozen, 10 publishes a second a node | 348 ms to over 1 s | 341 to 479 ms |
| the same at one a second | 367 ms to over 1 s | 306 to 502 ms |

Three changes made the difference, and were not measured apart:

- A store relays too, often to its own groups. The hedge took another path and asked the same dead store, as a keeper. It now takes a spare along.
- The second hedge waited twice as long as the first.
- A quiet node waited 400 ms for each kind of errand that it had not yet timed. It now scales any errand's time by the hops.

**Two later mistakes.** Seeding the estimate from a first errand that had a short cut hedged 11% of a cold network's requests; counting the links that it
really crossed made that 2%. And a trace of a 990 ms publish showed the hedge taking the same first hop, since that had brought one proof of three. It now leaves such a path.

That left different first hops that lead to the same dead relay, which small cells make likely. The origin does not know which relay to avoid.

## The hop next to the dead node knows first

Its link has a batch out and no acknowledgement, 80 ms after sending, where the origin's hedge waits 220 ms.

| option | |
|---|---|
| each hop times the answers to its requests | reasoned: it cannot tell a dead neighbour from a slow disk two hops on, so overload would multiply requests at every hop |
| the hop tells the origin, which tries again | reasoned: the way back and the whole path again, where a relay can be replaced on the spot |
| every request carries a spare's lock, for the last relay to use | reasoned: 90 ms less for a dead keeper, but 24 bytes and a third more keys and hashes for every publish |
| **the hop replaces a relay itself, and refuses for a keeper** | no new frame; the origin already turns to a spare on a refusal |

At 2% loss one acknowledgement in fifty is overdue too, and so are those of a peer that is short of CPU. No fixed wait suits both those and a clean
network. So each node waits twice as long as its late acknowledgements have lately taken. That memory fades by requests as well as by time, or a quiet
node would meet each loss afresh.

Simulated, 80 nodes in 16 cells: the slowest publish after each of 24 faults, half kills and half pauses. Hedges, those at relays included, are counted in 3 s before
each fault.

| loss | slowest without a fault | fault | before: median, worst | after | hedges before, after |
|---|---|---|---|---|---|
| none | 137 ms | a store | 429, 1,618 ms | 292, 367 ms | 266, 269 |
| none | | a mere relay | 289, 352 ms | 167, 211 ms | 274, 277 |
| 2% | 190 ms | a store | 381, 1,638 ms | 345, 582 ms | 344, 318 |
| 2% | | a mere relay | 302, 351 ms | 252, 339 ms | 342, 350 |

On real processes, `stalls-far.toml` went from a slowest publish of 594 ms to 332 ms. `saturation.toml` on two cores acknowledged 46,094 before and 48,585 after, one run each.

**What is left.** A dead keeper costs a second trip along the whole path. Work that the dead node had already acknowledged waits for the origin's hedge, unless
something else is sent on that link.

## The tail without faults is not a matter of hedging

`harborline-calm.toml` at 4,000 nodes had a p99 of 191 ms, and the changes above left it there. 15 ms of it was the simulator's: it repeated only
frames of one packet, where the transport repeats up to 16 KiB. The remaining 176 ms is four round trips. A count of routing
decisions showed that 13% of publishes took a fourth hop through a fellow keeper, because the last relay had no link to a keeper in
the next cell. No hedge can beat that, as it needs a whole new path. With those detours gone, the p99 at 2,000 nodes is 135 ms: three round trips.
