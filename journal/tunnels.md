# Fellows that cannot dial each other

**Problem.** With a firewall between two of three stores, the network was not ready after 45 s, though each reached the third. Users' requests had a way round, and the fellows' own notes had none.

| option | |
|---|---|
| a neighbour passes on the replica's notes | Reasoned. They would need their own sealing, order and guard against replay, and the replica's rules rest on knowing when a link began and ended. |
| **a neighbour passes on packets** | Chosen. The tunnel is an address, which holds the carrier's link and the peer's id. So the transport makes an ordinary link to it, and the replica and the ledger are unchanged. |

[We had put this off](addresses-that-change.md) because a catch-up would cross the neighbour unpaid. But a fellow can already have a store send at its `repair_rate` for nothing.
A carrier that serves only its own fellows, at an eighth of the default rate, gives them nothing new.

Two things had to be added:

- **The carrier must drop packets.** Frames are reliable, and a link with 32 MiB waiting is closed. A fast fellow could have ended the carrier's link to a slow one. Packets are dropped from 256 KiB.
- **A tunnel is no witness.** Two stores that move together find each other by asking for *lost* stores, and with a tunnel neither is lost. Tests of addresses count only direct links. Found by reading.

Real nodes in network namespaces, three runs: all are ready 10.1 to 10.4 s after the start. After both ends lose power and one its disk, with 2 MB to copy, that takes 6.3 to 6.6 s.
A dead fellow costs each of the others one more frame in 5 s. Throughput through a tunnel was not measured.

**Wrong guess.** The test first waited for two links at each end after the carrier's restart. The dead tunnel still counted, and the ordinary redial then beat the step that the test was for.

## Not built: a store behind a provider's NAT

Its fellows could now reach it. Its clients could not: each would need an introduction and a mapping that is kept alive, and a NAT that picks ports at random defeats punching.
Carrying them all instead would put the store's whole traffic on a fellow, for which the ledger has no price. Such a store would also need a listing without a tested address.
