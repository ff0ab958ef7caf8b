# A saturated network must not drop its links

**Problem.** On one-core machines with 40 nodes each, overload did not end when the load did. Half a minute after a
run on 10 machines, with no request open, 400 nodes still sent 54 MB/s, and stores had megabytes unread in their
sockets. No simulation could show this, since the simulator has no CPU time.

**Cause.** Debug logs showed a loop. A store falls 2 s behind, so its neighbours take it for dead and dial again. It
spends its time on handshakes whose callers have given up, so it stays behind. Each lost link also moves every
subscription on it, and each of those reads history to fill its gap.

| step | 100 machines |
|---|---|
| ignore new handshakes while packets wait 400 ms | Not enough. At half the load, 130,000 subscriptions made at once saturated every machine, and 5% of publishes were acknowledged. At the full load after it, none. It did calm down once the users left. |
| also: a strained node allows 8 s of silence and has 8 dials under way; and the driver spreads its subscriptions over 30 s | 100% at half the load and 93% at the full load. A cold start took 25 s instead of 39. |

The second step changed the node and the driver together, so their shares of the gain are unknown, except for the
cold start. Two options were only reasoned about. Allowing 8 s always would slow every failover. Backing off failed
dials cannot go past about 4 s without breaking promise 3, which would only halve the storm.

**That was not the whole cause.** When a tenth of the machines lost power at a quarter of the load, the network still saturated and stayed so
until the subscribers left: 535,000 hedges for 29,000 requests. [Admission at the origin](admission-at-the-origin.md) is the answer to that.

## Queues that no node sees

At the full stress load 100 machines acknowledged 17%. Links that carry a frame a second never show a standing queue, so every proof said
that it had met none, and an errand that timed out told the gate nothing. Errands were admitted, hedged and retried for 8 s each.

| step | acknowledged | hedges |
|---|---|---|
| relays also go round a link whose acknowledgement is overdue | 11%, 9% | 590,000 |
| a node that is short of CPU does not, and [sends lazily](lazy-acknowledgements.md) | 24% | 328,000 |
| its gate takes lateness for a queue, as soon as an errand is 600 ms late | 68%, 55% | 25,000 |

The second of the last two runs was also signing checkpoints. A third of the lateness counts, so that the gate aims at 300 ms over a whole path: on a slow machine at the realistic load,
the 100 ms of one queue are common. Lateness alone [was rejected before](admission-at-the-origin.md), as it takes a dead node for load; the node's own shortage of CPU tells them apart.
The price is that a node that is short of CPU, and whose paths are far longer than its usual link, holds back more than it needs to.
Under faults the machines also acknowledged less than before, 88 to 90% against 95%. The gate and the checkpoints that now fall inside the run came together, so their shares are unknown.

## Ledgers that stayed apart

Ten seconds after a heal, 67 of 210,820 link ends were behind the other's checkpoint. The suspects were broken links, the disk and the check.
400 nodes pinned to three cores showed four such ends, and the logs showed that their links had never dropped. A starved store made five turns a second,
and the countersignature waited behind the link's work, at the link's rank.

It now has a flow of its own, which is read first. The other notes stay in line: a tally that overtook its receipts would leave work that is never signed for.
Reading the code found a second way, which a simulated test then showed: two nodes that part on purpose in the middle of signing never met again. The end that may be behind now dials, before any other.
The same faults on 100 machines then left 0 of 208,892 behind.

That run was too kind: its links had hardly begun to sign. Once [they signed all the time](checkpoint-exchange.md), two runs left 4 and 3 ends behind, all across the cut. By the logs, the end that was ahead sat
on a machine that the new handshakes saturated. It ignored callers, and dialed its own lost links in no order. Now a node that countersigned shortly before a link ended dials that peer first too, and a node that is
behind answers callers that it is dialing. Tests show both rules; there was no further run on the machines.

## Checking a run that no machine sees whole

Shipping every answer to one checker would be tens of millions of lines at the target. Instead each machine draws
the whole schedule, so it knows every message on sight. What it cannot know is whether another machine's publish was
acknowledged. So it lists the deliveries that it missed and its own refused publishes, and the merge sets one against
the other. A clean part is about 3 kB. The price is that pages are checked only against a machine's own publishes.

Promise 3 is checked the same way: each machine notes its checkpoints at the heal and 10 s later, and the merge compares the two ends.

No machine knows when the others have finished, so stop the nodes only once every part is in. Two runs whose machines each restarted as soon as
their own part was written reported messages that could not be read back. Repeated without the restart, both were clean.
