# An overload that feeds itself

**Problem.** [The aged load](many-light-origins.md#the-aged-load) at 175 µs ended with deliveries that had not come. Were they late or lost, and what kept the network busy without a load? **This try did not mend it.** [A later one did](mending-keeps-to-a-pace.md).

## The runs

320 real nodes on eight imitated machines, with 93,000 subscriptions, a past of 50 messages, and 40 s of load. A temporary build counted the streams' work by its cause, and its drivers listened for minutes.
Each row is one run, on a host that had other work. The builds are from before 3dd5093a and eced9fe1, which changed the gate and the turn.

| subscriptions not live when the load began | change | acknowledged | after the load, the slowest machine stayed full for | deliveries that had not come at the end |
|---|---|---|---|---|
| 11,390 | | 70% | 62 s | none of 94,363 |
| 12,599 | *pacing* | 76% | about 40 s, in a disturbed run | none |
| 15,539 | *lingering* | 59% | 42 s | none |
| none | | 53%, perhaps disturbed | all 30 s that we waited | 2,449 of 80,869 |
| none; packets were free until the load | | 58% | **all 175 s** | **729** of 86,325 |
| the same | no move for a stall on a slow link | 62% | all 130 s | 579 of 89,764 |

Wherever the network recovered, every delivery came. In the longest run, 4,700 came later than 30 s after the load, and some 30 a second were still coming at its end. So no loss was shown, but none is ruled out there.

Commit eced9fe1 then ran once, with drivers that listened for ten minutes. It acknowledged 66%. At the end **43 of 85,039 deliveries had not come, and four nodes' reads were still refused.** So we did not see it recover.

## Two ways in

**A crowd that subscribes.** A subscription is refused after 8 s, and its channel closes. The retry begins anew, behind the same queue. In the first run all cores were full before the load began, and nodes then asked for 4,000 streams a second.
`slow_machines.py` did not show that subscriptions were outstanding, and now says so.

In the simulator this does not end. Five slow stores start 1,024 streams that are asked for over 40 s. Asked at once, they start 17 in two minutes, for 31,378 requests.
`a_crowd_that_subscribes_at_once_at_slow_stores_gets_all_its_streams` is expected to fail.

**A step of load on a calm network.** In its first seconds 2,700 links stalled, and 2,400 were taken for dead. Each cost one move of the budget, but together they took 23,000 sources from streams that were sound.
That breaks [the rule](streams-and-lateness.md) in effect: the budget counts links, and the work goes by streams.

16,000 channels then waited for a start, and 2,000 still did at the end. Two minutes after the load, the network made about this much work each second:

| starts that timed out | requests for a stream | checks | sweeps after an absence | reads that failed | ends of links |
|---|---|---|---|---|---|
| 600 | 700 | 200 | 90 | 110 | 30 |

Of a machine's 1,800 packets a second, history took 740, acknowledgements 500 and subscriptions 260. Only about 10 of 320 nodes counted as strained. Strain is what holds sweeps and checks back, and a gate learns of it mostly from its users' requests.

This way in has no test. A burst of publishes on four simulated machines, with the same quiet topics, added few packets of subscriptions.

## What we tried

Streams that start in two minutes in the simulator, where refused ones are retried:

| streams; frames a second at a store | as it is | pacing | lingering |
|---|---|---|---|
| 512; 100 | 101 | all in 50 s | all in 80 s |
| 1,024; 100 | 17 | all in 90 s | 22 |
| 1,024; 200 | 375 | all in 30 s | all in 50 s |

- **Pacing.** For 10 s after a start was late, a node's channels get one turn a second, and two for each that goes live. It fails two tests of `streams/lateness.rs`, since one root that never starts holds up the node's other tries.
  On the imitation it applied only on slow links, and took requests for streams from 4,000 to 950 a second. In the simulator that form did nothing. Pacing each group apart is what we would try next.
- **Lingering.** A channel outlives a refused subscription by 10 s, so the retry joins the first try. It acknowledged no more on the imitation. With four simulated cells, 488 of 4,096 streams were left, and hardly any more started.
- **No move for a stall while the link or the node is slow.** 1,991 of 2,438 stalls still moved their streams: at a step, nothing is yet known to be slow.

Not tried: a stall moves only the streams that have lately had a message, and the quiet ones wait for the link to end.

## Wrong guesses

- After the first run, that moves were innocent. That network was overloaded before the load, so it met no step.
- That the overload ends by itself within a minute or so. That held only for the first way in.
