# Jitter is no queue

**Found by** a model tester: `jitter_starves_a_busy_topic` (N118). K68 was known.

**How it showed.** With 300 ms of jitter and no loss, a quarter of the publishes were refused at 40 kB a second.

**Trace.** Two channels over a modelled path of 40 ms, for 30 s:

| jitter each way | offered | window before | read before | packets for each read | window after | read after | packets for each read |
|---|---|---|---|---|---|---|---|
| 25 ms | 400 kB/s | 13 to 22 kB | 94% | 2.1 | 131 kB | 100% | 1.4 |
| 150 ms | 40 kB/s | 4.8 kB | 99% | 2.5 | 131 kB | 100% | 1.7 |
| 150 ms | 200 kB/s | 4.8 kB | 23% | 2.4 | 131 kB | 100% | 1.3 |
| 500 ms | 40 kB/s | 4.8 kB | 35% | 2.7 | 131 kB | 99% | 1.6 |

**Cause.** Two, of which the tester had one. Every round looked late, so the window fell to its floor. And a packet that was overtaken by a quarter of the *shortest* round trip counted as lost, which doubled the packets and cut the window too.

**Fix.** A queue keeps packets in order. So how far the peer's packets overtake each other measures jitter and nothing else. A link takes that off its round trips before it looks for a queue, and waits so long before it calls a packet lost.
A path that keeps order, or has under 10 ms of it, behaves as before.

**Rejected on paper.** The spread of round trips, since a queue that fills and drains has one too. And giving up on cuts that do not help, since many links that share one uplink each see just that.

**Tests.** `jitter_is_taken_neither_for_a_queue_nor_for_loss`, `a_queue_is_seen_through_jitter`, and the case.

**Cost.** On such a path a real queue may stand for twice the jitter: 0.46 s in the second test. A real loss is mended later by the jitter.

**The gate took it for a queue too.** With only that fix, 9 of 1,800 publishes were refused. The node's lateness over all links, which strains its gate, now leaves the middle link's jitter out. None was refused in 16 runs since.

**Left.** In one of those 16 the resumed stream was still 27 s behind, and in three of the ten that were timed its first page took 4 to 8 s. So the case stays open, as `sometimes`.
The likely cause, not traced: a quiet link sees no overtaking, so it is cut to its floor before it knows of the jitter, and then grows by a packet a round. `on_jitter` in the commit "Carry a stream's outset in its cursors" undoes such cuts, and has not been run.
Jitter that keeps packets in order, or is only on the way out, still looks like a queue.
