# Forty thousand nodes join through one address

**Problem.** Every large start had been given the directory in advance, or had spread its joins over all stores.
Through one address, each node would pull 2.1 MB from it, 84 GB in all. It also answered only 250 handshakes a second,
which alone is 160 s, and every refused caller came back each second.

**Choice.** A node hands out whole directories at 3.5 MB/s, and turns other newcomers away with six of its own links.
They follow such referrals until somebody takes them, so the number of sources grows with the crowd. The bootstrap
address pays one handshake a node, at 500 a second. Callers back off to 16 s, with jitter.

| only reasoned about | why not |
|---|---|
| refer to random stores of the directory | In a cold start they have no directory yet, and two empty nodes take each other for synced. |
| 1,000 handshakes a second | It is also what a flood of strangers may cost any node: up to half a core. |
| a referral before the handshake | QUIC has no such packet, and anyone could forge it. |

**What broke on the way**, in the simulator:

| symptom | cause | now |
|---|---|---|
| stores waited for keepers of groups that never existed | a pull that was cut short published half a directory | a first directory waits for a whole pull |
| the pulls were cut short | a seeker hung up on a store that had not welcomed it, when the store did not know the grid yet | a refusal by a node with no directory counts for nothing |
| 390 joins a second, for 500 handshakes | the simulator's reset overtook the referral. The real transport lingers, and the model did not | it lingers: 490 a second |
| from three stores, some were never ready | a new grid made neighbours of all 256 links of the first stores, which left no place for a keeper that came to copy | neighbours are shed down to their share |
| 15 dials a second from every node, for ever | the same change put clients into the grid's quota, past its limit. Two kinds of neighbour then evicted each other in turn | a changed role is a new claim |

**Still open.** A network whose stores are not listed yet is another matter: each join changes groups, every node
builds a new ring for each round of gossip, and stores that choose from the same stale ring balance it badly. 150 stores
among 1,000 nodes settle in about 22 s. The simulator cannot afford many more, since nodes then share no directory: 600
among 4,000 had taken eight minutes of CPU after 19 simulated seconds, and that run was ended.
