# Who finds a node that has forgotten its partners

**Problem.** Promise 2 restores a lost disk from the other signer of each checkpoint. That signer used to notice the restart by a keep-alive. On a silent link it notices nothing,
and the node that starts cannot tell that its own list of partners is old.

| option, all but the last only reasoned about | why not |
|---|---|
| a rare keep-alive | Ten seconds on 224 links is 22 packets a second. |
| tell everyone in each cell "I have started" | 40,000 packets for each restart. |
| make partners computable from positions | Who is nearest changes as nodes come and go, and relays are in no directory. Former partners would be missed. |
| each partner leaves a watch with a store of its own cell | Exact, but the node must reach a live, agreed store in each of 63 cells at every start. |
| **the node deposits its list with the keepers of its own position** | It is linked to them anyway, and any one of three is enough. |

The list goes out before the ledger saves an account, which it does before any signature. So a checkpoint is never older than its entry, but for a frame in flight.
A node deposits only with a keeper that has answered its recall, or an empty disk would overwrite the one good copy. A store's 625 clients are not deposited,
which would be 8 MB for each relay that joins; its fellows are linked to the same nodes and name them.

**Redials.** Every node used to dial each lost neighbour every 4 s for half an hour, so a tenth of the machines down cost each survivor 22 such loops. Since the node that
returns now does the dialing, redials matter only after a partition. They share one token bucket, and a success pays for two more, so a heal spreads like slow start.
A fixed window of first tries would have stalled a restarted store behind its dead clients (75 of them at 3 s each), and a fixed time in it would flood a machine that is short of CPU.
So a dial holds its place for four of the node's own recent handshakes.

**Checked.** The trials excused pairs that had not linked again, and any node that had lost its disk. Both excuses are gone, and 600 seeds passed.

**A surprise.** The first trial failed for an unsaved signature. The witness took any saved key that ended in the peer's id for its account, and had found a deposit.

**Still open.** A node whose disk is lost together with all three deposits is found only on use. An isolated node looks linked until it tries something, so a loss in a quiet
moment pings three more links.

## Exceptions were the bug

Two of 10,000 seeds broke promise 3, both alike. A relay left its keepers off its deposit, since the directory names them. One left the directory while the relay was down with a lost disk.
A "farewell" minute of pings was meant for that, and missed a link that had been busy within 4 s. Now everybody who may hold a checkpoint is deposited, and a partner whose link dies is
dialed whatever its role. The farewell and the fellows' lists went. A store still puts off depositing its clients, until the first signature with one that is not on the list, and then deposits all.

Reading for more of the kind found three, none of which a small simulated network shows:

| hole | remedy |
|---|---|
| Power fails between two signatures. The link is silent, and the node that starts reaches that partner among 800, on a core that 40 starting nodes share. | It notes its latest signers in the same sync, and dials them first. The end that waits pings. |
| Dials to the dead fill the window for up to 3 s. | Pressing dials have a window of their own. |
| After half an hour every partner was dialed each 33 s. | Each 7 s if checkpoints may differ. |

An old disk that starts inside a partition has [an entry of its own](an-old-disk-among-the-dead.md).
