# Checking from outside

**Problem.** The bench and the simulator share one checker, written beside the code that it checks, and neither has
real power cuts or a real network. `tools/check` was written from the documents, in another language, to disagree.

| choice | instead of (reasoned about, not tried) | why |
|---|---|---|
| record first, judge afterwards | judging as answers come | A wrong check can be mended and run again on the same record. Two were. |
| outages read from the polls of `/v1/peers` | a log of every fault | Any tool can cause the faults. Only what the API cannot show needs a note. |
| agreement as "the other side has this checkpoint or a later one within 10 s", for every poll | equality after each heal | Under load equality is luck, and this form also covers restarts and lost disks. |
| Ed25519 in 60 lines | a library | Nothing to install on a test machine, and no library in common with the nodes. |

**What three runs on eleven machines found**, over 123,000 acknowledged messages. None was lost or missed.

| finding | cause | outcome |
|---|---|---|
| One stream gave 18 messages twice, 0.2 s apart, just after a heal. | The gateway read the backlog, and then the core's first sweep gave it again. The core's memory of what it had given began empty. | The gateway remembers its backlogs. |
| A leaving store showed two honest relays as `throttled`. | They stopped being its neighbours, and fell to a stranger's limits with a member's debt. | A former neighbour keeps its limits while the link lasts. The simulator showed it only after 55 s of load, not 25 s. |
| A store on an empty disk showed one as `throttled`, for under a second. | The same, the other way round: the link opened as a visit, and the store adopted the old debt. | The ledger now takes every member as a member. The mesh gives a visitor no work, so it still cannot collect allowances. |
| Forward cursors repeated 10 to 15% of what they read, in bursts of up to 22 s of a topic. | By reading the code: a cursor keeps marks only for the keepers last asked, and each new keeper starts 13 s before the oldest mark. Two changes in a row leave no good mark. | Allowed, and documented. Keeping the old marks looks unsafe, since the boundary moves on without them. |

**Where the checker was wrong.** It expected a sender's order to break at the moment when a clock is set back, but a
node keeps its stamps rising until it restarts. And it expected an account to survive when both ends lost their disks
in the same power cut. Each now has an excuse exactly that wide, with a test.

**What it cannot see.** Priority under overload, expiry, and any speed. Its writers retry until they succeed, so in an
even split they all end up waiting on topics that their side cannot serve, and the load nearly stops.
