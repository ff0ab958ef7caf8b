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

## Checking a run that no machine sees whole

Shipping every answer to one checker would be tens of millions of lines at the target. Instead each machine draws
the whole schedule, so it knows every message on sight. What it cannot know is whether another machine's publish was
acknowledged. So it lists the deliveries that it missed and its own refused publishes, and the merge sets one against
the other. A clean part is about 3 kB. The price is that pages are checked only against a machine's own publishes.

Promise 3 is checked the same way: each machine notes its checkpoints at the heal and 10 s later, and the merge compares the two ends.

No machine knows when the others have finished, so stop the nodes only once every part is in. Two runs whose machines each restarted as soon as
their own part was written reported messages that could not be read back. Repeated without the restart, both were clean.
