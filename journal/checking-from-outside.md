# Checking from outside

**Problem.** The bench and the simulator share one checker, written beside the code that it checks, and neither has
real power cuts or a real network. `tools/check` was written from the documents, in another language, to disagree.

| choice | instead of (reasoned about, not tried) | why |
|---|---|---|
| record first, judge afterwards | judging as answers come | A wrong check can be mended and run again on the same record. Two were. |
| outages read from the polls of `/v1/peers` | a log of every fault | Any tool can cause the faults. Only what the API cannot show needs a note. [Since undone](a-hang-excused-itself.md). |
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

## More load, and every adversary

**Problem.** Those runs had one freeloader and 220 publishes a second. Each writer retried until it succeeded, so in an even
split all of them ended up waiting on topics that their side could not serve, and the load stopped just when it mattered.
Setting the documents beside the verdicts showed more gaps:

| gap | now |
|---|---|
| A network that refused nearly everything would have passed. | 99.9% must be served whenever the last fault is over 20 s old. |
| A node shows `hard_limit` as at least the signed balance, so no signed debt could ever be seen to pass it. | Cheats are held to the documented allowances, whatever the node says. |
| Nothing used the WebSocket, stamps, `partial` or `sender`, or made a mistake on purpose. | All are checked. One stamp in a hundred is up to two minutes old. |
| The ledger began to refuse slow peers as `overloaded`, which no count of throttles includes. | Such deferrals are counted, and fail the check in calm times. |

Most of the load now comes from one WebSocket on each node that waits for no answer. A sybil is one such connection for 3 s.
Listing every sybil's account twice a second would have filled the record, so a poll records only what changed.

**Does it notice?** With six of nine real stores emptied at once, it reported 2,178 lost messages, 5,630 holes and 21 skips by cursors.

| finding | cause | outcome |
|---|---|---|
| On real machines, 21,947 messages never reached one subscriber, and others came 253 s late. | A resumed stream read 150 to 300 messages a second, and its topic gained 265. At the old load no topic was that fast. | Long gaps are [read in parallel](subscriptions.md). |
| An honest store was throttled 119 times. | Its disk was full for 12 s, so it could not sign, and passed for a non-signer. | A late signer waits, and is not blamed. |
| A node cut off by a partition told 97% of its users `overloaded`. | Its admission counted every failure as load. | It now names the missing keepers. |
| A non-signer asked for three minutes, and was only ever told `overloaded`. | Its short visits never added up to the reminders that end in blame. | They add up. Its filter now rewords every refusal as `over_quota`, which would have passed the verdict with nothing mended, so a neighbour must count the refusal too. |
| Two forward readers never caught up, and seven honest requests ended as `over_quota`. | After a message from a fast clock all others were late, and came 23 to 49 a page. An adversary's refusal was passed on as the reason. | Reads go in [laps](cursors.md), and a `429` needs [the node's own evidence](whose-debt.md). Neither came again. |

**Where it was wrong again.** It reported 294 answers later than 10 s, from two nodes. Both were driven by the process that also
read the busiest topic, and their HTTP calls of the same seconds took 0.1 s. The pipelines were short of Python's one lock, and read late.
No excuse was added. Writers got processes of their own, and with the same build and seed the slowest answer took 8.1 s.
That second run failed for another reason: other work left the nodes short of CPU, and they refused a sixth of the load. So the check needs about six cores to itself.
Another run refused 95 of 78,767 calm publishes in its first seconds, which was first put down to a cold start. It did not happen again, and the record
showed every group slow in the same four seconds, so the likelier cause is the one disk that they all shared.

## Wrong clocks on one machine

**Problem.** Only real machines had wrong clocks, so the slow readers above were found last. And a run passed though its deliveries missed their gate.

| gap | now |
|---|---|
| wrong clocks | Every local run has two, and `clocks_jump` sets two more. |
| small networks, votes, early leavers | `--stores`, `--store`, `long_split` and `leave_early` |
| Four keepers can hide a fifth that never catches up. | Health is polled, and must be good in calm times. |
| the latency gates | A verdict, in calm times. A delivery counts from its sending, on a stream whose headers had come. |
| forward pages' order, a stream from a page's cursor, a reused key, 64 KiB payloads | All are checked. |

**libfaketime failed.** It does not move the kernel's stamps on packets, by which a node measures its queue. Nodes with a fast clock
saw a standing queue and refused everything, so seed 9000 failed three verdicts. `wrong_clock.c` moves both. A setting in the node would have put test code behind every reading of the clock.

These are the other runs before [the last](#the-last-run-of-release-010). None lost, altered or skipped a message.

| seed | what | acknowledged | finding | outcome |
|---|---|---|---|---|
| 9001 | clocks, partitions, old and empty disks | 249,223 | Calm deliveries had a p99 of 650 ms. After a fast clock, a stream asked the keepers about every message. | [Mended](subscriptions.md): 591 ms in the next run, and 166 and 225 ms in 9006 and 9007. |
| 9002 | damage, a full disk, an early leaver | 302,265 | none | |
| 9003 | three stores and a fourth, split twice for 45 s | 189,826 | Over half of the refusals said `overloaded`, on idle nodes. No verdict sees this; the timeline showed it. | Mended for keepers out of reach. |
| 9004 | nine stores, voted out after 15 s | 264,098 | Two stores were unready until 23 s after a third was destroyed: the vote, then 8 s of catching up. Nothing was refused. | The verdict failed. It stays as strict, and the guarantee names the limit. |
| 9005 | as 9003 | 208,308 | Still `overloaded` where keepers were catching up. A touring non-signer was held, but never blamed. | Partly mended; open. |
| 9006, 9007 | all 15 faults | 274,261; 279,309 | none | |
| 9100 | real machines | 589,921 | The last read of a topic ran out of its 60 s, after 196 full pages and no refusal. | The checker was wrong. The 60 s now count from the last page. |
| 9200 | real machines | 576,110 | Calm deliveries had a p99 of 2.5 s. 97% of the slow ones were on three streams of the busiest topic, most on one that had just resumed after the blackout. | Open. |

**What it could not see then.** Priority under overload, expiry, peak speed, IRC, the binary WebSocket, and whether a `503` gives the right reason. It takes a node whose polls fail to be down, so it
cannot tell a hang from a pause; it prints each node's outages, to be compared with the faults that were caused.

## The last run of release 0.1.0

The nodes of commit fa8625c, with fresh keys and seeds: two relays and all five kinds of adversary, in four cells, with 40 ms round
trips and 2% loss. Honest users offered 1,500 publishes a second, less the share of any node that was down.

**Real machines.** Nine stores, on thirteen virtual machines of two cores with 1,500-byte packets, went through this in 430 s. A fourteenth ran the clients.

- power cuts of two and three stores, and of every machine; repeated kills; a pause of 13 s; a store lost for good;
- partitions of 16 s and 50 s, and a one-way one; a store joining during a partition, and one leaving;
- two empty disks at once, two old ones, an empty one beside damaged logs and state, a full disk and a slow one;
- four clocks 2 to 4 minutes off from the start, and two jumps of over 3 minutes, one each way.

**One machine.** Two runs of `local` with nine stores, of three minutes each, shared its 15 faults. They have no power cuts.

**A small network.** One run of `local` had three stores and a fourth that joined, `vote_out_after = "15s"`, and two splits of over 40 s in which no side had a quorum.
Between them clocks jumped, and all nodes were killed and one disk emptied.

| what | real machines | one machine | a small network |
|---|---|---|---|
| verdicts that failed, of 29 | **2** | 0; 0 | 0 |
| messages acknowledged | 579,644 | 242,378; 283,762 | 218,518 |
| of those: lost, altered, skipped by a reader or on fewer than three disks | 0 | 0 | 0 |
| checkpoints verified | 2,059 | 1,210; 1,381 | 648 |
| of those: rolled back, or not agreed in 10 s | 0 | 0 | 0 |
| between honest nodes: throttles | 0 | 0 | 0 |
| between honest nodes: deferrals, all near a fault | 664 | 0; 0 | 815 |
| publishes in calm times, none refused | 109,034 | 60,198; 84,854 | 70,152 |
| their p99 | 95 ms | 53; 93 ms | 51 ms |
| pages in calm times: p99 | 376 ms | 351; 347 ms | 315 ms |
| deliveries, none missing or given twice by one stream | 1,040,588 | 434,718; 508,950 | 391,939 |
| live ones in calm times: p99 from the sending | **1,374 ms** | 213; 126 ms | 107 ms |
| the longest of any, from the acknowledgement | 59 s | 19; 14 s | 19 s |
| the longest that a forward reader was behind | 168 s | 28; 27 s | 59 s |
| given again: by resumed streams, by forward cursors | 1.5%, 6.8% | 1.5%, 1.8%; 1.8%, 1.5% | 6.0%, 36% |
| publishes refused as `overloaded`, of all `503`s | 6.5% | 34%; 23% | **12%** |
| the last third's publishes: all adversaries but the minimal server | 0.3% | 0.02%; 0.1% | 1.0% |
| the minimal server, which got most of what it asked for | 10% | 10%; 10% | 9% |

**Calm times are fast: failed.** 1.7% of calm deliveries took over 600 ms, and the slowest 5.4 s. Of those, 93% were on two streams of the busiest topic,
which had resumed after the power cut of every machine. They came 21 to 29 s after the restart. A run of the same faults on slightly earlier code failed likewise.

**Nodes become ready: failed.** After that power cut, the emptied store and the damaged one were still catching up 21 and 22 s after their start, against 20 s. No publish was refused in calm times.

**The wrong cause.** The small network's `overloaded` refusals came during its splits or within seconds of a heal, when keepers were missing.

## Wild clocks, twins, takers and upgrades

**Problem.** The faults that broke release 0.1.0 were ones that the check never drew. Its clocks were at most 5 minutes off, its stores shared one
config, no key ran twice, and no client listened at a limit. Promise 5 had only an experiment, written beside the code.

| gap | now |
|---|---|
| clocks | Three stores jump 40 days ahead while two other nodes go anywhere, or all jump together. One restarts meanwhile. |
| configs | One store has `retention = "10s"`, one 400 days, and one a short `repair_after`. No reader may hear `expired`. |
| a key that runs twice | A copy of a store's folder runs on another port, with users of its own. |
| takers | A stock relay publishes 64 KiB without end. Its bytes are counted from the `copies` of its own receipts. |
| streams at a limit | The freeloader and the non-signer listen too. No stream may miss 500 messages without a word. |
| promise 5 | A network of its own, since overload would fail the other verdicts. The run fails if the store was not overloaded. |
| upgrades | The old release founds the network, and is replaced node by node under load. The record spans both. |

**Does it notice?** In the seconds before an upgrade, it caught release 0.1.0 leaving a freeloader's stream silent for 532 messages.

These runs shared a machine whose load was 20 to 190 on 32 cores. None lost, altered or skipped a message.

| seed | finding | cause | outcome |
|---|---|---|---|
| 41002, 41004 | 15 and 21 keyed publishes became two messages each. | A key was freed when keepers refused its time. But the origin, a keeper too, had stored it. | A key is freed only if no try was sent. |
| 41006 | After that mend, 24 keys stayed refused once the clocks were right. | Three wrong clocks agreed with each other, so their nodes did send. | A node must agree with most neighbours. A key that was sent all the same gets a `400`. 41009 passed. |
| 41003 | Retries across the upgrade became second messages. The old TypeScript client sent 193, and history had 194. | Signing changed the id. The changelog said to let retries finish, but stopping a node is what causes them. | Such a retry stays unsigned. |
| 41003, 41004 | One twin made all nine stores unready, and over 80% of publishes failed while it lasted. No verdict saw it; the timeline did. | The two took the listing from each other, and each change restarted every catch-up. | They take turns ever more slowly. It has a verdict now. |
| overload | The creditor got 99.86% and 99.58%. | Its own node shed its load for the queues of others. | 100% |
| 41005 to 41007 | A non-signer that kept hanging up stayed a `contributor`, and was held for ever. | A mend for slow disks had removed blame for silence. | It is cut off again. Its users still hear `503` three times in four. |
| 41001 | 25 s after a store died, a new link between honest nodes deferred 14 requests. | A new neighbour may have only a few outstanding. | Not seen again. No user was refused. |

**Wrong guesses.** The first twin could reach its original, which was paused to make it take over. It stood by throughout, so the run showed nothing. The fault that
matters is two that reach everybody but each other. The check also excused a retry across an upgrade at first, because the changelog did. Running the old client showed that no operator could follow that step.

**Two excuses were added**, each as wide as its cause: the silence of a node that still runs release 0.1.0, and the `400` for a key that was first tried while clocks were far off.

## Every interface, causes and chapters

**Problem.** The check spoke only HTTP and the text WebSocket, took any reason for a `503`, and was content if a cheat heard `over_quota` once. So it had passed a non-signer
whose users heard the wrong thing four times in five.

| gap | now |
|---|---|
| interfaces | Half of the WebSockets are binary, written from the API's page alone. IRC users talk and listen, and some readers use `/v1/updates`. |
| a refusal's cause | A clock, a disk or isolation may be named only near such a fault, and a spent budget or too few stores never. A cheat may hear `503` 500 times in calm times. |
| faults | A power cut that takes the note in shared memory, and a revocation. |
| chapters | The largest is set to 1 MB. Small stores with heavy topics were weighed first, but give two or three moves in a run, and throttle the honest relays. |
| the upgrade | Clients stay with one node meanwhile, as the changelog asks. That ends the one verdict that it failed. |
| faults that a random run seldom meets | [Cases](tests-that-fail-on-the-first-release.md), each on a small network. |

The excuse for a key that a wild clock had spent is gone. These runs shared a machine whose load was 20 to 130 on 32 cores, at 400 or 500 publishes a second.
None lost, altered or skipped a message.

| seed | finding | outcome |
|---|---|---|
| 52001 to 52003 | A non-signer heard `503` thousands of times in calm times. | Mended in two steps: 11% of its requests still did in 53002. |
| 52004, 52005 | An emptied store told its users that the network has fewer than three stores. While a store copied from a live fellow, its health advised giving that fellow up. | Neither came again after they were mended. |
| 52005 | With one store dead, a taker heard of missing keepers for a quarter of its publishes. | A spent allowance now outranks a dead keeper. |
| 52008 | On a topic with chapters, a message was stored with a wild time. Its 108 retries were each told to set a clock that was right. | Mended. |
| 52006, 53001 | Paging back through 64 KiB messages in chapters took up to 8 s a page, and 10 of 147 pages were refused. | Parts are now sampled first. One was refused then, and it is still slow. |
| 53001 | After a store died, a resumed stream got only what went to its topic's home for over a minute, with no notice. Only the verdict on speed saw it, since the stream was never silent. | Each page of its backlog had ended at the home's sample. Mended. |
| 53004 | 43 streams were told that messages had expired, most when all nodes restarted at once. | It came with a change that passes on the word of expiry from a topic's list of chapters. That change was taken back. |
| 52004, 52010, 52011 | Stores were unready for 22 to 27 s after a fault, against 20: a newcomer after a partition, a vote after 20 s, and an emptied disk. | The verdict stays. Its 20 s do not grow with the data to copy. |

**Where it was wrong.** It reused an HTTP connection that the node had closed, and counted that as a failure. It paged IRC until an answer was empty, though late messages
make that go on for ever and a short answer is the end. It took one refusal for a damaged request as false, though a liar that damages them is in every run. And a case published before its WebSocket had subscribed, which is the likely reason why one stream once lacked one message of 5,000.

**Reading the history found what no run did.** One commit silently undid two others, with a test of theirs. It showed in a list of all changes to tests, and in a search for files that went back to earlier contents.
