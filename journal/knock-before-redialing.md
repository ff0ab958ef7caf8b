# A dead neighbour cost five large packets, again and again

**How it showed.** When a tenth of [50 machines](fifty-real-machines.md) lost power, handshakes took 19 packets a publish, against 0.3 in calm times. The budget allows each node two or three dials a second,
and a dial that nobody answers is five padded calls. A tenth of the real network is always down, so every node would have paid that for ever: some 12 packets a second, where its whole share of the load is 29.

| option | |
|---|---|
| back off to a minute | reasoned: a node that restarts dials its partners itself, but after a partition nobody would, and a healed link should be back within 5 s |
| fewer calls in a dial | reasoned: they find the packet size, and carry a first dial through loss |
| **a knock of 14 B in place of each further dial** | Chosen. It takes the same token, and an answer has the dial made at once. It costs a heal one more round trip. |

Dials stay where a lost knock could cost a promise: a checkpoint in doubt, a group that waits, or several keys at one address.

Simulated over the real transport, one run each. Knocks count as handshake packets.

| | before | after |
|---|---|---|
| 320 nodes at a light load, a tenth dead for 98 s: handshake packets | 160,388 | 74,877 |
| all bytes sent | 370 MB | 181 MB |
| delivery p99 | 527 ms | 893 ms |
| 640 nodes, `harborline-outages.toml`: handshake packets a publish | 6.6 | 5.8 |
| delivery p99 | 2.88 s | 2.99 s |

The two builds also differ by a few other commits, and the rise in the first p99 was not traced.

**Wrong guess:** that this was most of what a short outage costs. There the handshakes of the returning nodes outweigh it, and the streams' moves outweigh both.
