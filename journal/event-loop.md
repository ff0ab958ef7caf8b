# One thread for QUIC and the core

**Problem.** Most frames travel alone, and waking a thread costs far more than handling a frame: a lone
frame took 40 to 60 µs of CPU between sender and receiver, against 0.64 µs in large batches. Forty
nodes must share a core, and one must fill it usefully.

**Choice.** One thread drives `quinn-proto` and the core, and a turn's frames are its batch. The async
`quinn` crate was only reasoned about: it adds a task for each connection and a channel to the core,
and it hides the choice of which link to read next, which overload needs.

**What failed: equal turns.** Each turn first took 256 KiB from peers and 512 commands from users.
Those commands make more than 256 KiB for the peers, so three saturated nodes started work faster than
they finished it. At 150,000 publishes/s on a busy machine 11% were acknowledged. The core was told of no load, because
we timed how long a link waited for its turn, and a link with a long backlog gets a turn every time.
Now each batch and command carries its own time of arrival, and users get an eighth of their share
while neighbours' frames are left over. The same run then acknowledged all.

**A slow peer is not load.** A sender does not count the queue for a slow peer as its own load, since one frozen
neighbour must not make it refuse everything. The core [caps what it has
unanswered on a link](bundles.md) instead.

**Silence is counted in ticks.** A timeout in seconds makes a node that was paused close every link as
it wakes. Four ticks without an acknowledgement cannot pass in one pause. The same tick sends all
keep-alives together, so an idle relay with 58 links wakes about 8 times a second. Hearing from a peer
does not count, or a one-way partition would never end a link.

**The uplink cap holds batches, not packets.** Holding packets by rank would also hold a low-ranked
link's acknowledgements, and its peer would close the link instead of hearing its refusals.

**The allocator matters only at peak.** Three nodes at 25,000 publishes/s, side by side on a busy machine:

| allocator | publishes per CPU-second | an idle relay's resident memory |
|---|---|---|
| glibc | 16,300 and 16,100 | 16 MiB |
| mimalloc | not measured | 30 MiB, because of huge pages |
| mimalloc without huge pages | 15,900 and 16,200 | 17.5 MiB |

At saturation mimalloc finishes a fifth more ([bundles](bundles.md)), so it is used, without huge pages.

## The threads

| thread | work |
|---|---|
| `core` | Runs the event loop: the socket, the links and the core. |
| `save` | Saves small values. One sync covers all that came during the last. |
| `append` | Appends to the log, grouped the same way. It never waits to fill a group. |
| `read` (2), `survey` | Answer queries. Those over whole spans, for repair, have their own thread. |
| `upkeep` | Expires and scrubs. |
| `gateway` | Serves clients. |

A turn of the loop reads packets, gives the core a bounded share of peers' frames, finished disk work and users' calls, and then sends.
A busy node lets work gather between turns, for a twentieth of its usual round trip and at most 2 ms. When pages are many, further threads decrypt them on spare cores.
