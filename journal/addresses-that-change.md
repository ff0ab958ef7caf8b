# Addresses that change

## The problem

A config took no name, so a new IP address needed an edit and a restart. That made a new listing, and so every group of the store caught up.
Behind real NAT, in network namespaces, four things were wrong:

| case | before | now |
|---|---|---|
| the router gets a new address | no newcomer links to the store, which logs nothing and says that it is ready | with no `address` it is listed anew in 8 to 10 s; with one, health names the new address in 8 to 9 s |
| the forwarded port is closed | `doctor`: "reachable; inbound links: 1" | it fails, with the remedy |
| two stores behind one router lose power | 32 of 32 topics refuse publishes and pages, for good | all are ready 4 s after the start |
| a relay in the home of one of three stores | serves 32 of 32 topics, and health says 503 | ready after 6 s |

## How to tell that a port is open

Only the last was built. The others failed on paper.

| option | why not |
|---|---|
| count the links that others dialed, as `doctor` did | A link outlives its port forward, and two nodes that dial each other open the way themselves. |
| a neighbour dials or knocks | Its packets come from the port that we have sent to, so the router lets them in. In a small network every store is such a neighbour. A dial also costs a handshake for each witness of each of 40,000 nodes. |
| a neighbour dials from a second socket | It needs a second transport, for a bit that one packet can carry. |
| **a neighbour sends our token from a throwaway socket** | |

Nothing has to answer the token, so the witness keeps no state and reads no second socket. Each witness gets its own token, from a keyed hash.
The overlay's random numbers would not do: a witness sees several, and could work out the others'.

The address that a neighbour sees could have gone into every hello, for no packet at all. But a verdict needs the witness's answer anyway, since a silent one must not count
against the port, and the address rides on that.

Only stores look for an address. A relay without one has always only dialed out, and its operator may mean that.

## What it costs

One build, with the test switched on and off. The simulator is deterministic, so each is one run.

| | off | on |
|---|---|---|
| 1,000 nodes join through one address: dials a node | 36.88 | 36.88 |
| the same: frames a node | 253.8 | 261.7 |
| 240 idle nodes for 30 minutes: frames a second from the median store | 0.49 | 0.52 |
| the same, from the median relay | 0.00 | 0.01 |
| 80 nodes on slow machines: packets a publish | 86.3 | 86.2 |

The ping after 15 s of silence came later, and is not in these figures. A store's watcher is as a rule one of its witnesses, so most stores never send it.

## The directory

A listing's incarnation is part of each group's view. So the new address is an attribute, which names the incarnation that it amends, and a later listing overrides it.
No stored record changed. A store that has never moved has no such record.

A local address for every store behind NAT would have about doubled the directory, since each record carries a credential, and cloud machines are behind NAT too.
So a store lists its local address only once another store has the same public one.

Dialing all of a store's addresses at once would multiply what a dead store, or a false listing, costs. Two links that one node dials together can also each be closed by a different end.
Dialing them in turn would keep a healed link down for 3 s more for each. A knock costs 14 bytes and already existed. Its price is that the first link to a housemate waits 2.6 s for the main address to fail.

## Wrong guesses

| guess | what happened | now |
|---|---|---|
| Beats show a store that its links have died. | Only a watcher beats. The store that watched its own housemate sent nothing outward, and had not noticed after 55 s. | It pings a witness after 15 s of silence. |
| An address that passes the test after a change is still good. | The test's router took packets for its old address until the other side's ARP entry lapsed. The store kept that address, and would not have tested for ten minutes. A provider may overlap the two as well. | Tests come every 30 s for ten minutes after neighbours see a new address. |
| A housemate is whoever is listed at the address that neighbours see. | Right after a change it is still listed at the old one, and would count as an outside witness whose call never comes. Found by reading; the case that was written for it failed for the first row's reason too. | The old address counts as well, and so does a link over the local network. |
| Health would name the closed port. | The third store of a network said only that three stores are needed. | The port comes first. |

Four more frames after each start moved every simulated run onto other random numbers, and three of 780 tests then failed, on one seed each.
For `a_new_member_on_a_long_link_earns_its_standing…`, 40 fresh sets of its seeds failed 7 times with the test on, and 9 times with it off. So that flaw was there before:
a publish whose time runs out during probation is refused as unsettled. The other two, both about pages over chapters, passed again after other changes had moved the numbers once more. Their causes were not found.

## Stores that move together

**Found by** a tester, behind real NAT. One server and two homes got new addresses at the same moment, and neither home had followed after 120 s.
Each needed the other as its second witness, and dialed it at the old address. A test that could not tell kept the verdict before it, so both said that the old address was open.

| option | |
|---|---|
| take one witness's word when no second answers | Whoever can silence one store could then move another. Not built. |
| ask relays to be witnesses | They may all be one operator's, and a small network may have none. Not built. |
| **ask the witness that is left where it sees the lost stores, and dial there** | Its word costs a handshake, to a port from the directory. The second witness is still a store with its own key. |

A verdict now lasts only until the next test, or until one is due and has no witness. A lone witness may say "closed", since that moves nothing.
So a home that moves while one of two servers is off does not follow. It names both addresses and the remedy, and follows when that server is back.

In the simulator two and four homes follow within 60 s, in eight seeds of eight. Each of the three new tests failed without the change.

## Left out

Fellows that talk through a neighbour [came later](tunnels.md). Hole punching did not.
A store behind a carrier's NAT would have to keep a mapping alive for each of about 1,250 clients. At one packet in 25 s that is 50 a second, where an idle store now sends half a frame.

## The finer rules

Those stores are its *observers*. Each calls from a port that the node has never sent to. So its token gets past a router or a firewall only if a stranger's dial would, whatever links are open.
A store without `address` first tries its present address, then the IP address that observers see with the port of `listen`, and then exactly what they see.

An address is open if most observers get through, and at least two if the network has two other operators. An observer that is silent or behind the same router does not count.
With too few observers no address counts as open, though one is enough for a warning.

The test runs every 10 minutes, when you run `doctor`, and 2 s after a start, a change of name or the loss of an observer's link.
A store that fails tries again within 30 s, and so does any node for ten minutes after a change.

The result shows as `address` in the status, in the health check's warning, in `doctor` and the log, and as the metric `ledgerpost_address_reachable`, which has an alert.

An observer answers each member once a second, with one packet of 14 bytes to each address. For a peer from outside, it sends none to a private or loopback address.

### A change

A new outside address ends a node's links. A store notices that at its next heartbeat, or after 15 s of silence, and dials again.
It then runs the test, tells every neighbour, and signs its new address into the directory. That takes about 10 s. The store keeps its topics, so nothing has to be copied.
Other nodes accept 16 such changes from a store at once, and then one a minute.

Stores that move at the same time lose each other. Each then asks an observer that it still has where it sees the others, and dials them there.

### Several addresses

A node dials a store's main address, and sends a small [knock](../docs/internals/transport.md#making-a-link) to its others. It dials one of those only if that has answered and the main one has not.

Many routers do not turn packets back to their own outside address. So two stores with one public IP address each list their local address too, by themselves. Only nodes behind the same router try it.

A node that cannot link to a keeper sends its work there through a neighbour. Its health check asks the other keepers before it calls that keeper down.

- A store that moves while it can reach only one of the other operators' stores warns, and follows that one's word after a minute or two, unless another store has that IP address. So that one can give it a false address until a second is up. If all stores move at once, none finds another: give one a name, and put that in `bootstrap`.
