# One feed, which the subscriber checks

**Problem.** Two faults had one cause. A relay could leave a message out and send the next with later marks; those became the user's cursor, so honest
nodes skipped the message too. And since no single feed could be trusted, a stream merged three, and each delivery was sent 3.2 times on real machines.
Deliveries and their acknowledgements were over half of all packets there.

## Marks that can be checked

These were weighed on paper.

| option | trouble |
|---|---|
| the cursor moves only when the subscriber reads a quorum | a check every 30 s for the active half of 112,000 subscriptions is twice the load of all history reads, and each resume repeats 30 s |
| a MAC | a feed has many readers, and a relay must not hold their key |
| the cursor carries a digest, checked when it is used | a new cursor format, and the live stream never notices |
| the keeper signs a hash chain | a subscriber that changes source cannot join the chain |
| **the keeper signs what arrived between two readings of its arrival clock** | 100 bytes and a signature for each batch |

A report does not depend on the path or the reader, and reports may overlap. So a relay has nothing to get right. That removed the keepers' replay, the epochs
and free repeats after a change of source, and the guessing at which wrong clock an old message came from.

**Wrong guess: that a sweep would find what a lying root had skipped.** The witness listed it, and the reader then asked the root whether it lay behind the
root's mark. It did. A stream that doubts its source now goes by its own memory. A cursor has no such memory, so a resume within seconds of the lie still skips. Leaving
the root's mark out of cursors would close that, and make every resume repeat 10 s. A lying keeper could already do the same to a cursor, by dating a message back.

## Which witnesses

The first build had the root, a second home and one spare, which is a read quorum. A write to the other two homes and the other spare then came only with the
second home's report, seconds late. That was expected to need two failures at once. The fuzzer showed it in 1% of seeds, since origins pass over a keeper that they doubt. Both spares are now
witnesses (992933a). It costs one more frame each way when a feed opens, and nothing after, since only two are polled.

That left a fault which no test showed: a root that lost its second home still had a quorum, and so took no other. It then had no witness that holds
what it holds. A new home cannot list the last 13 s of a busy topic, so its mark is adopted only once the spares have covered its start. Without that, each subscriber read those 13 s.

A report starts no earlier than its keeper's last catching up, as the keeper may have lost what came before. With four reports, any three will do after a restart.

## Measured

Simulated: `harborline-calm.toml` at 4,000 nodes for 30 s, with 1,031,436 deliveries. A packet here is up to 1,350 bytes sent on one link at one moment, for each node and second. It leaves out
acknowledgements, and the real transport's own waiting for company. One run of each.

| | sends for a delivery | packets: deliveries | receipts | busiest sender | delivery p99 |
|---|---|---|---|---|---|
| three hops: three merged feeds (f80fe6a) | 2.52 | 23.4 | 3.0 | 1,625 | 210 ms |
| one feed | 2.12 | 19.9 | 0.6 | 705 | 215 ms |
| two hops: one feed | 1.74 | 16.4 | 0.7 | 909 | 190 ms |
| with subscribers that pass it on | 1.51 | 14.2 | 0.7 | 809 | 258 ms |
| with batches of 200 ms instead | 1.74 | 11.5 | 0.7 | 421 | 377 ms |
| with both | 1.51 | 10.6 | 0.7 | 375 | 429 ms |
| **batches of 170 ms, and shortcuts** (bdacf62) | 1.11 | 7.6 | 0.6 | 560 | 321 ms |

The trials are in d2450f7, under `TRIAL_LINGER` and `TRIAL_OFFERS`. The last row also has other work on requests and links.

**Passing on lost.** Subscribers of a crowded topic offered it to their neighbours, and each took it from the neighbour that ranked highest. Beside batches it saved 0.9 packets a second. The offers
cost each node 52 packets, and the moves a further 14 in reads. It also told every neighbour what a node follows.

**Batches won because traffic is uneven.** The ten busiest topics make over half of all deliveries. On three hops, 250 ms saved 4% more than 150 ms, for 80 ms of p99.

**Shortcuts came from real machines.** One feed alone left 1.9 sends there, and nearly every delivery went in a packet of its own. The hop from keeper to relay was hardly shared, so the keeper might as well
send to the subscriber. A node pays about 25 more links and their handshakes. Dialing only once a topic proves busy would save most of those, but puts the dials among the traffic; it was not built.

**The signatures cost CPU.** Before batches and shortcuts, the simulated nodes' time rose from 145 to 243 s. With them it is 118 s: a batch has one signature, and a link vouches for the keeper at its other end.

## Failures

**Reading in place of replay.** A stream that missed something reads one page, about eight frames, where the keeper used to send just what was missed. Streams that missed nothing cost one frame each way, as before.

**A partition set off a storm.** Each relay that could not reach the keepers tried three others, which did the same. With 2,000 nodes, of which a tenth died and later a tenth were cut off, subscribing took
10.3 packets for each node and second of the run. With detours left to the subscriber and one rate for a node's retries, it takes 2.6. Delivery p99 in that run is 1.26 s.

**The budget needed a way past it.** With 100,000 subscriptions, a new one could wait behind a root's whole queue of idle streams, and was refused. A queued stream now gets its turn when
somebody waits for it. The slowest delivery after a store's restart was 7 to 8.5 s with a budget of 256, and is 1.9 to 4.8 s with 1,024.

**Beats.** A beat on each link every 5 s would cost what all keep-alives did. A node now sends about 0.6 a second however many links feed it, and its checks 0.23 packets more. The price is a quiet topic's delay
after its source dies: 3.6 s with one subscription and 25.6 s with 28 in one test, and up to a minute. Busy links are tried within a second, and they carry most deliveries.

**Real processes.** 100,000 subscriptions on one node took 23 s and 308 MB, and its five stores about 70 MB each. After one was killed and restarted, 300 messages came within 1.2 s,
and 30 new subscriptions were taken. In a first run, with four times as much work as cores, 443 of the 100,000 were refused as unavailable.

## Receipts on the acknowledgement

A lone delivery took four packets: itself, its acknowledgement, and 12 s later its receipt with another. A link that was quiet for 2 s acknowledges at once,
so the receipt now leaves in that packet. On 200 real nodes at the realistic load, with at most 30 subscribers a topic, acknowledgements and
subscription packets fell from 11.9 to 9.9 for each publish, in one pair of runs.

Asking for a prompt acknowledgement after 640 ms of quiet, so that a lost delivery is repaired sooner, was tried and dropped. It added 1.4 acknowledgements to a publish's 65 packets,
and the delivery p99 was 554 against 591 ms in one pair of runs on a busy machine, which proves nothing.

The delivery p99 is a lost packet's repair, and so mostly the wait for an acknowledgement. When other changes took it past the gate, that wait went from eight round trips to six, which still covers two batches of a busy stream.
On 30 imitated machines, in turn, the p99 was 600, 624 and 612 ms before and 556 three times after, for 2% more packets and no more CPU.
