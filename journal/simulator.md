# A simulator that is parallel and still replays

**Problem.** One tool has two jobs: thousands of tiny fault runs, and one run of 40,000 real cores with
about 1.5 million links. The second needs every core of the machine, and both must replay from a seed.
Only the chosen option was built; the others were reasoned about.

| option | why not |
|---|---|
| one event queue on one thread | the large run costs over an hour of CPU |
| optimistic threads that roll back | a core cannot be rolled back, short of cloning it |
| real QUIC on simulated sockets | 31 KiB a link end is about 90 GiB |
| **windows as long as the least link delay** | within one, no node can affect another |

**Choice.** Each node has its own queue and its own dice. Events sort by time, sender and the sender's
count, so the order in which threads post them cannot matter. A test compares one thread with four.

**Keep-alives are not sent.** Three million link ends would make 600,000 events a simulated second that
change nothing. Whatever breaks a link tells its ends when their next keep-alive falls due.

**Sabotage from outside.** The core has no switch that turns a safeguard off, so each is defeated by a
filter round it. The first idea for the fence, hiding directory changes from old keepers, meant forging
the keepers' private notes. It was simpler to let the filter store and prove what the core had just refused
for its old view. Of 24 seeds, a missing sync showed in 24, signing before saving in 24, and a missing
catch-up in 18; the missing fence left a hole in a page in 27 of 60. Watching outcomes alone is much
weaker than watching the rule: early signing caused an actual rollback in 1 seed of the 24.

**Few kinds of fault in each seed.** A seed draws 2 to 7 of the 20 kinds. With all of them at once the
network would mostly be down, and a network that acknowledges nothing breaks no promise.

**A weak fault that hid a bug.** At first a clock fault stepped one node's clock, and 3 seeds in 200 had
keepers minutes apart. Most of those steps did nothing, because a running store ignores its wall clock.
Once clocks were wrong from the start, about 1 seed in 40 lost a message: see `shared-arrival-clock.md`.

## What the first thousand seeds found

| symptom | cause | now |
|---|---|---|
| a page with a hole | a read waited 6 s for its third answer. Meanwhile the first two keepers got their copies, and the third caught up without one, because three others held it | an answer says how long its keeper has been ready, and older answers are asked for again |
| a stream with a hole | the read that fills a gap only *preferred* the keepers that feed the stream. A message on one of them, not yet acknowledged, fell between the two | it reads exactly those keepers |
| a stream with a hole | a message seen from an old source, and never passed on, was a repeat when a new source sent it | a change of sources forgets it |
| a cursor with a hole | a short page left a message unread at one keeper, and its copy was dated back behind the mark on another | no mark passes a message that waits |
| a page with a hole | two wiped stores vouched for each other after a second restart | a restart does not make a witness |
| stores that never leave | three of a group left together, and each waited for the others to take its place | with too few staying, it leaves at once |
| an honest throttle | a store that had left treated requests already on their way as a stranger's | they are refused without a mark |

## What took ten thousand

Each of these showed in one to three seeds. Those about stuck groups and witnesses are in `when-a-store-may-answer.md`.

| symptom | cause | now |
|---|---|---|
| a page with a hole | an append met damage and mended the index, and the core heard only at the next upkeep. A store test even required the read in between to succeed | the next query fails, whoever found the damage |
| a page with a hole | a store came back from 20 s alone, and at once wrote off two fellows for their silence | its own isolation does not count |
| a group never ready | a retried publish raised the arrival that a store told its fellows, but wrote nothing. After a restart the intact disk looked old | the log says how far it has come |
| an honest throttle | a read was relayed back through its origin. The keeper saw the origin on the link and left its answer unsigned, and the origin, as a relay, took that for forgery. The first guess was the ratio check, after a long partition | such a read is refused |
| an honest throttle | a node crashed and forgot some work. For 12 s all its requests failed, and each drew a reminder to sign that it had nothing to answer with | only proven work draws a reminder |
| a cursor with a hole | marks on three refilled keepers let a fourth be skipped ahead, past a message whose copies were still to be listed. Its arrival there then counted as read | an arrival over 13 s before a listed copy shows nothing |
| a cursor that never ends | a cursor holds five marks. Three from a former group left room for two of the three keepers being read | former keepers' marks go first. Eight marks cured it too, but made every frame larger in memory |
| a cursor that never ends | each short page from another keeper dropped the old marks and began 13 s earlier, faster than the reader advanced | marks are kept while the boundary stands |

## Holding trials to more than safety

Trials took any number of refusals during a fault, and played the operator whenever a store was waited for. A percentage would have hidden one topic that is down for good.
So each refusal must now have an excuse: its own node had a fault in the last 10 s, or more stores had one than a group can spare. That holds about three requests in five to succeed.

In 0.1.0, seeds 230,000 to 239,999 acknowledged 6.9 million messages, and 117 of the 339 that destroyed a store needed an operator. Of the first 300, the sabotages
`no-sync` and `sign-before-save` failed all, `no-catch-up` 241 and `no-fence` 164.

The first 12,000 seeds under those rules, and a few narrow mixes, found these. Each is mended, but for the last.

| finding | cause |
|---|---|
| a page with a hole | An emptied store that had heard only clocks years behind dated its copies by them. The arrival clock now bounds that date. A fellow that lies about that clock too can have its junk kept for longer. |
| a panic | Several links closed at once, and the first one's failures answered a job of the next. |
| pages refused for one slow keeper | A forward page kept to its cursor's keepers. |
| a page refused while stores joined | A change in any span made a keeper's answer void its fellows' earlier ones. |
| a sound node refused publishes for its own clock | It went by its neighbours' clocks as they had been at a wild moment. |
| checkpoints that never agreed | A node lost its disk just as a keeper left, so neither the directory nor its deposit named that store. |
| a publish refused as `RelayBusy` while a store joined | Probably spares that were not needed, which were named as busy. That is mended, but the seed could not be replayed. |
| a stale page from a twin, in a group of four and a partition | At first kept out of the trials, and [mended later](lives-and-fences.md#groups-of-three-and-four). |

Seeds 200,000 to 209,999 then had five failures at 7251969. One lost messages: a store founded on a wild clock had saved that count of time, and not the corrected one, so a
restart beside an emptied fellow with the same wild clock expired everything. A count that falls is now saved at once. The rest cost time and are open: 201500 (a checkpoint
with a store that left, after a lost disk), 207757 (a publish shed for one slow store), and 207941 and 209253 (a sound node that first met its neighbours at their wild moment refuses a publish).

## Thirty thousand seeds with chapters, liars and expiry

| seeds | commit | fail | what they found |
|---|---|---|---|
| 600000 on | f15e487 | 22 | Ten reads beside two slow keepers gave up within moments: keepers that had never been asked counted as busy. Two streams missed a message, and one store dated by a count that had stood still. |
| 620000 on | 9831365 | 11 | One copy took a date two weeks early from its source. |
| 640000 on | d62a807 | 13 | Eleven have a lying keeper, and two refuse a page. |

In the last, 95 of the 334 that destroyed a store needed an operator. Stores are now destroyed in groups of four and five too, so that cannot be set beside the 62 of 262 before.

**Wrong guess: that those were only trials in which a copy might be lost.** A stricter rule showed 43 of 108 in a mix with no power cut or lost disk at all, only stops, kills, joins and leaves.
A store could resume only in the group that it had left. A crash [no longer counts](a-third-keeper-fails.md), and a clean stop still does.

## The finer rules

One seed in ten has 10 to 16 stores, and one in forty has 33 to 40 and a crowd of streams. Most of their faults strike the keepers of one topic.

- A third of the pages may be partial. Those must be whole too, while three keepers are sound and none lies.
- No answer speaks of expiry within a retention of the founding, or of when its reader was last at the end.
- Time without CPU does not count against a stream. Readers get 13 minutes more to see a failed publish that history has.
- After more faults than a group can spare, or a loss of data beside another fault, a store excuses refusals while it says that it is not ready. For a page that must be sure, two faulty stores are too many, and a liar counts. A retry under a wrong time needs every store.

A seed that leaves 3 when divided by 8 also has a store that lies to readers, which counts as one of the two that may lose data. In those seeds and a quarter of the rest, streams are left and resumed every second.
Readers pass their cursors on as text, and four more come during the faults without one.

Faults stay within [what the promises assume](../docs/guarantees.md#what-they-all-assume). Three quarters of the seeds have [chapters](../docs/internals/chapters.md) of a few messages. A third of the seeds cut `vote_out_after` to 20 s, so that partitions outlast it.
Up to two stores are destroyed. If others still wait for one after 45 s, or two died together, or one of four beside a liar, the trial [gives them up](../docs/internals/replication.md#stores-that-never-return), as an operator would. In half of the last kind the liar stops lying instead.
Waiting fails the trial unless, before the group had 15 s of peace, two more of its stores (one, of four) lost power or data, ran twice, joined or left.
Half of the clean stops leave a marker. A stop counts too if the group has changed, or has only four. Once one store is excused, its group is one of four. A crash never does. Where no vote can end it, a fenced store may also wait for fellows to save its return. So may one that lost data before the destroyed one was excused.
Repeats after a resumed cursor, and passing distrust of an honest node, are only counted.

## The model and the checks

| part | model |
|---|---|
| frames | Exactly once and in any order while a link lasts. Encoded only in networks of up to 32 nodes. |
| loss | For each 1,200-byte packet. A lost one waits a round trip, twice the jitter and 10 ms, doubling each time. Each packet of a publish or proof of up to 16 KiB is also sent twice. |
| links | Down after 2 s without an acknowledgement, at each end separately. An idle link notices nothing. A dial takes a round trip, or fails in 3 s. A node answers 500 a second. |
| CPU | Free, unless a script gives each frame a cost. Frames then wait in one queue. |
| disks | A sync takes 0.5 to 4 ms, and groups what waits. A script can make it hang. A power cut loses or tears unsynced sectors and saves. Queries are answered in any order, and may miss appends that end meanwhile. |
| clocks | Each node has its own wall clock, which may step. Its monotonic clock restarts with it. |

It leaves out bandwidth, congestion, the transport's own bytes, the gateway and the database behind saved values. Losses are independent, though real frames share
packets. So **its latencies are a lower bound**. In its report, bytes are those of frames alone, CPU time is the whole process's, and
`max_rss_mb` is the process's peak divided by the honest nodes.

A handshake costs each end 2 ms. A workload's faults strike whole machines there, and a kill cuts their power. The report then has the delays of the victims' deliveries, and of the others' where three keepers were left. At a cost of 170, a machine is as busy as [a real one](../docs/scale.md).

`tests/slow_machines.rs` fails if packets a publish grow by 5%, if the machines do not recover from a burst, or if checkpoints do not agree after a cut.

| when | what must hold |
|---|---|
| each acknowledgement | Every store that it names, and at least three, had synced the message. |
| each page | It holds everything in its range that was acknowledged before it was asked for. |
| each answer | It came within 10 s. It gives no message that was never sent, and no early word of expiry. |
| each stream | While it says that it is live, no message is 20 s late, nor 5 s while no node has a fault or lies. |
| each reader, if no store lies | Its streams give a node's messages in the order of their stamps, unless the earlier was acknowledged only on a try that began after the later. |
| each copy | It is not dated so that it would expire early. |
| each refusal | Its own node had a fault within the last 10 s, or more stores had one than a group can spare. |
| each signature sent | A ledger started from the disk as it is then would stand by it. |
| every 2 s, and around each crash | Checkpoints verify and never fall, unless the disk was replaced. Nobody is throttled or blamed. |
| 10 s after the heal | Both sides of each link show the newest checkpoint that either showed 2 s earlier. |
| at the end | Cursors and streams have seen every message in history, or were told that it may have expired. Every node is ready, and trusts its neighbours. After a last power cut, each message is on three disks. |

Some readers begin between a failed publish and its retry, which they are then owed. Readers also go on from the middle of a stream or a page, and from each other's cursors.

Up to two stores are destroyed. If others still wait for one, the trial [gives it up](../docs/internals/replication.md#stores-that-never-return), as an operator would, and fails unless its faults made that wait unavoidable.

A seed picks 3 to 10 stores, and makes ten changes in about 100 s while users publish and read:

- Stores join, leave, succeed one another on a serial, or race for one.
- Guest operators join, and later leave or are revoked.
- Stores go down for up to a minute, and so may be voted out. Partitions last as long.
- Three newcomers join through a store that is down, or that has just lost its disk.
- A store dies for good, or is revoked after long service. Many restart at once, or one does while it leaves.

A store that says it has handed over is destroyed at once, and a dead one is given up after two minutes if a health check names it.
No page, cursor or stream may have a hole. Within four minutes of the last change, every store must be ready or have handed over, and each message must be on three listed stores.
