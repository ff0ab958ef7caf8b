# Slow machines in the simulator

**Problem.** The collapse on slow machines showed only with real processes. The simulator had a model of the transport, and no CPU.
The imitation with real processes takes eight quiet cores for two minutes. On a host that stole 30% of them, all eight machines saturated, even the
fastest, so no two runs could be compared.

| option | |
|---|---|
| give the simulator's model a cost for each packet | reasoned: it has no acknowledgements, copies or resends, which are a third of all packets and most of what lateness adds |
| wrap each link's `Channel` around the core | reasoned: it leaves out dials, and repeats the transport's wiring |
| **the whole real transport, over a modelled wire** | built. It already took the time as an argument, so only the socket had to become a trait |

A machine is one queue. A node joins it when it has work, and then pays for its turn and its packets, by the measured curve of small virtual machines.

**Does it agree?** With the streams of 04958a8 and no shortage it counts 147.7 packets a publish at 320 nodes, where real processes counted 147.

**What it gets wrong.**
- Linux favours a process that has run little, so a real machine keeps its relays quicker than its stores. Here all wait alike, and a turn reads all that has come.
- Work costs nothing until the traffic begins, so it says nothing of a cold start.
- A burst multiplies only publishes.
- A run of 320 nodes takes a minute on one core, mostly for signatures and handshakes.

## The emulated delay no longer polls

A real node with an emulated delay looked at its socket every 20 ms: 50 wake-ups a second, where the usual node of `harborline.toml` gets under 30 packets.
Now a packet wakes a node only if it holds no other, since that one's timer will wake it in time. An idle node is never woken, and a busy one at most once a trip.
Holding packets in the kernel would cost no wake-up, but needs a queueing discipline, and so root.
