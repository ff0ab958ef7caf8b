# Overload by many light origins

**Problem.** On [50 real machines](fifty-real-machines.md) the stress load was acknowledged at 18% to 55%. Eight imitated machines show the same: 83% where a datagram costs 115 µs, and 17% at 220.
That run stored eight copies for each acknowledgement. The simulator's slow machines show none of it: there a turn handles all that it reads, and takes the whole core.

## What a trace showed

A temporary build logged each request's end, and each node's queues once a second. At 200 µs, 4,762 publishes were acknowledged, and 14,015 were sent and then refused, most of them after 8 s.

- **The gates heard too late, and wrongly.** A request told its gate nothing until it ended. One that timed out then counted as having met no queue.
- **Their floor let a burst of 32 through each.** For 320 origins that is over ten seconds of work, and a proof counts for three.
- **Stores understated their backlog.** It is a mean over 16 turns, and a store that is far behind turns seldom. Its peers resent, and asked spares as for a hung disk.
- **Receive livelock.** A turn took in every packet, and handled frames for 1.5 ms. A tenth of the stores had requests unread for 18 s, and still rising.

## What we tried

`harborline-stress.toml` for 20 s on 320 real nodes: thousands of publishes acknowledged, of 32. Builds ran on the other cores, and equal runs differ by up to a third. So only the large differences count.

| | 150 µs | 200 µs |
|---|---|---|
| before | 14.6, 15.2 | 4.8, 5.9, 6.3, 6.8 |
| *gate:* a request that is late on a slow link counts as shed, keeps its room and ends the floor's burst | 14.0 | |
| *slice:* frames that are left waiting get four times as long as the rest of the turn took | 13.9 | |
| gate and slice | 15.3 | 7.4 |
| gate and *backlog,* which is at least twice what two waits in a row have reached | 18.2, 19.0 | 11.4 |
| all three | 14.1, 15.2 | 9.2 |
| all three, and resends back off threefold on a slow link | 16.9 | |
| all three, and no retry for lateness under strain | | 8.1 |
| the last two together | | 9.8 |
| gate, backlog and no such retry | | 9.6 |
| gate and slice, and that backoff | | 7.4 |
| only no limit on a turn's frames | | 4.4 |
| only no second copies from a backlog of 50 ms | | 6.7 |
| only no floor, which [light users need](slow-is-not-overloaded.md) | | 9.2 |

At 150 µs the gate alone took the publishes that time out from 5,300 and 6,000 to 2,100. The backlog was not tried alone.

**We kept all three,** after taking the slice out for a while: [real machines](#on-real-machines) need it, though the imitation does better without. Run in turn at 175 µs, it gave 9.2 and 10.2 against 11.1 and 10.4 without it.
It empties the node's own queue, but the socket's grows instead: 8 to 11 nodes were still over 3 s behind at the end, against 10 to 13. So a drowned store still does not catch up while the load lasts.

All three against the old build, one pair each. These were not repeated without the slice.

| | before | after |
|---|---|---|
| stress at 115 µs: acknowledged; median publish | 67%; 1,296 ms | 75%; 466 ms |
| realistic: publish p99; packets a publish | 217 ms; 114 | 180 ms; 115 |
| aged at 175 µs: publishes; pages | 46%; 28% | 63%; 48% |

## On real machines

10,000 publishes a second for 15 s on one set of 50 machines. The first two rows took turns, and so did the next two, each run on a new network.

| build | acknowledged |
|---|---|
| before | 30%, 32%, 32% |
| all three, after a lighter run as above; and as a network's first load | 76%, 85%, 85%; 70% |
| gate and backlog, as a first load | 35%, 39% |
| those, sparing origins with few requests | 37%, 37% |
| **all three, sparing those** (eced9fe1), on a network that had carried the realistic load | 73%, 78% |

**The imitation had it backwards.** The slice lost in all six of its comparisons, and doubles the goodput here. We do not know why, and did not run the slice alone.

**Sparing.** The gate's change took the burst even from an origin with a handful of requests, and we think that this refused a test's single user on an overloaded host.
Lateness now leaves the floor alone while an origin is at most eight requests ahead of its rate. No cost of that shows.

## The limit

The real runs' 13.5 packets were for each publish that was *offered*. That is all that a full core sends, about 2,500 a second. An acknowledged one takes 17 or more on the imitation, so that load does not fit those machines.
A step to it also still puts 16 requests under way at each origin before any is late, which takes about ten seconds to clear.

## The aged load

Packets a publish, with a past of 50 messages, which fills a page as 200 do:

| | history | subscriptions | acknowledgements | resends | all |
|---|---|---|---|---|---|
| realistic | 16 | 10 | 17 | 2 | 114 |
| aged | 44 | 10 | 15 | 3 | 139 |
| aged at 175 µs, before | 70 | 55 | 37 | 23 | 242 |
| the same, after | 59 | 39 | 27 | 16 | 202 |

In calm, what age adds is the records of full pages. Under overload the streams add work, and that is **still open**. A link that stalls [moves all its quiet streams](an-overload-that-feeds-itself.md) for one token.
Both overloaded runs ended with deliveries that had not come, 1,373 and 379, and with reads of acknowledged messages refused. We do not know whether those deliveries were late or lost.

## One drowned machine

In the simulator, the other seven of eight refused 53 publishes of about 1,800 before, and 54 with the gate's change. With the backlog and the backoff too, they refused 55. That is still open.

## Wrong guesses

- That the livelock was the whole cause. Without the limit on frames, the queue only moved into the socket.
- That signing each publish alone mattered. No curve function reaches 0.3% of the imitation's profile, though real cores are slower at it.
- That second copies, a fifth of the packets, were worth dropping sooner.
