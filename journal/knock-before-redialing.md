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

## The finer rules

An idle link sends nothing, so a node finds it dead only by using it, or by a ping after 6 hours. If four links die in a row and nothing is heard, the node knows that it is alone. The health check, `status` and `doctor` ping four if none has been heard for 10 s, and wait up to 4 s for an answer.

A lost neighbour gets small knocks, at most 8 s apart. A keeper that requests lack gets one a second, and answers it however busy it is. The answer [renews the link](../docs/internals/transport.md#generations), or else it is dialed. That goes on for a day, within a budget of about two tries a second and one more for each 100 links.
A node that is short of CPU renews links to spare entries last, and eight times less often. A lost entry is replaced only after 30 s, unless its cell has no other.
A peer whose checkpoint may differ from ours is dialed outside that budget, at least every 7 s, so that ledgers agree within 10 s of a heal.

**A node that is cut off spares its links,** since one that is not used during a cut costs nothing at the heal. When four fall silent and fewer are heard, it pings six others at random.
If five of those are silent too, it gives work only to its keepers and to neighbours that it has heard since, and seeks no entries. That ends when a lost neighbour returns, or two other links in a row answer the ping that it sends every 4 s.

### After a start

Nobody notices that a silent neighbour has restarted. So a node that starts dials all its *partners*: its neighbours, and whoever holds a checkpoint with it.

Its own disk may be old or empty. So it leaves a list of its partners with three nearby stores before it signs anything, and fetches that list after every start.
A store that finds its disk old or empty also says so in the directory (attribute 2), and its partners try their links. A relay cannot, so if it loses its disk together with all those stores, a partner in another cell is found only when it next uses the link. Strangers are on no list, and ping their partners instead.
