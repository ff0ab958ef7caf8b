# A quiet topic has a watcher and no feed

**Problem.** Every subscription had a feed, with state at a root, four witnesses and the keepers that send tips. All of that had to move after a fault, so the work grew with subscriptions and not with messages.
A month of quiet subscriptions added 123 packets a publish to two outages of a tenth. On a slow core, streams stayed interrupted for minutes after a pause.

**Decision.** On a node that follows over 64 topics, one without a message for ten minutes has only a cursor and a [watcher](../docs/internals/bells.md). A bell causes one read, and a second message opens a feed.
A topic has a feed or bells, and never both. Feeds work as before, with their tips, beats, moves and paces, so `streams/` has grown. That is one stage of the plan, whose rest is below.

## Figures

Simulated machines at 40 µs a packet, one run each. A tenth lose power for 15 s, and later a tenth are cut off for 10 s. A node has some 35 active subscriptions, and 255 quiet ones where it says so.
*Warm* gives each active topic one message beforehand (`past_messages = 1`). The 320 nodes share ten machines, and the 800 twenty. Other changes to reads and hedging lie between before and after, and the runs after still tried a small cell's links too often.

| | packets a publish | history | subscriptions | delivery p99 |
|---|---|---|---|---|
| 320 nodes, warm, no quiet ones | 168 | 26 | 23 | 0.5 s |
| with quiet ones, before | 226 | 48 | 47 | 0.7 s |
| with quiet ones, after | **199** | 32 | 39 | 0.6 s |
| 800 nodes, cold, no quiet ones, before | 202 | 37 | 27 | 1.8 s |
| with quiet ones, before | 325 | 89 | 62 | 4.7 s |
| with quiet ones, after | **351** | 103 | 79 | 4.6 s |

**The target was that quiet subscriptions add under 10. They add 31 when warm, and the cold run is worse than before.** Nothing was run with 64 cells.
One run of 16 real processes, with some 300 subscriptions each and a store killed, had no violation and all 3,515 deliveries. It began cold, on a busy machine, and its delivery p99 was 1.1 s.

- **Cold, every active topic looks quiet,** since none has a past. So within the measured minute each active subscription pays for two bells, two reads and a feed, which used to be opened before the clock started.
  A network that has run for ten minutes does not pay that, unless thousands of quiet topics wake together.
- **Warm, the 31 are two things,** as a count of events suggests. Nodes that restarted read each topic once: 9,483 reads, for about 4,400 publishes. And each active subscription's watcher rang once at three homes, and was stopped: 32,731 bells.
- A quiet topic whose own node stays up costs nothing. With 1,000 of them, through two faults and half an hour, a node makes under 40 reads and no other request (`quiet_subscriptions_cost_nothing…`).
- 64 nodes with 600 subscriptions each, on one slow core, are as before within four minutes of a pause, in ten seeds of ten (`an_overload_ends_after_a_pause…`). That was an open bug, and with feeds for all the same test still finds up to 240 streams interrupted.

## Options

These were weighed by arithmetic, and not built.

| option | why not, or not yet |
|---|---|
| bells beside every feed, in place of tips and beats | Three homes ring and are answered, each over two hops. That is 10 to 20 packets a publish where the model had 3, against 14 for tips and beats. Snoozes of ten minutes at two homes would make it about even. It would gain only by the code that it deletes. |
| drop a broken feed, and never move it | A drop needs a read, to arm the stopped watcher. An active topic then pays for a bell, a read and a new feed within minutes, which is more than one move. It may still win on saturated machines, where a read needs fewer nodes to be well. |
| no feeds to spare: a small node waits for bells too | Its few feeds cost little, and its first messages would be a round trip later. Every workload without a past would start cold. |
| a feed at the first bell | Cheaper for a cold start and for a crowd, but a lone message would cost about 55 packets, not 23. |
| read first, and watch only if the topic is quiet | It spares an active topic its watcher, but a quiet one must read again. Most are quiet. |
| save the cursor, and read nothing after a restart | A disk that is older than the node's last answer to a bell would leave a stream silent and live for hours. Only a store's shell can tell today that its disk is not old, and none can after a power cut. So only the watcher is saved, which any disk may be believed on. That halves a restart's cost. |
| ask each cell every 20 s whether its keepers can be reached | 26 packets a publish with 64 cells. In its place a node samples its own cell's links, and a keeper that has lacked a quorum for 30 s rings. That costs nothing in a shorter fault. Nobody tells if all five keepers are cut off from a node that reaches most others. |

## What failed

- **A feed whenever a watcher or a first read failed.** In an outage that would open a feed for every new subscription, just when feeds fail too. A passing failure now pauses and tries again, and a first read that fails refuses its user.
- **Trying every link of a small cell each 12 s** cost more than all the beats that it replaced: an idle core went from 35% to 44% busy. Links that have been heard are now left out, and the rate is bounded.
- **Wrong guess: that beats made the overload test's core busier afterwards.** It was mostly checkpoints, which links sign minutes after their use. The old streams hid that, since their beats fell by as much. The test now leaves checkpoints out, and gives its active topics a past.
- A stream that never keeps a feed fell behind chatty users in a trial. No node runs so, and those trials now let feeds linger.

## Trials

Three seeds in five now have no feeds to spare, and close them after 0, 2 or 600 s. In 200 fresh seeds that were forced so, no stream without a feed missed or repeated a message, or was silent.
Three of those seeds failed otherwise: two for a page, and one for a retry within a fed stream's first second. They ran before the [hold for a sender's order](the-reader-holds-a-sender.md), so they did not judge order. Links were then tried more often.

## What is left

1. **Make a wake cheaper.** It is three bells, three answers and a read. The read reaches the same keepers, so it could be the answer, and two homes could wait 300 ms for it. That would be about 13 packets, not 23.
2. **No read after a restart in the same boot.** A relay needs the note in memory that a store has. Then save a digest of the user's last cursor, and answer a bell only once that is deleted.
3. Measure dropping against moving on saturated machines, and only then replace tips, beats, lookouts and paces. Wakes, watchers and feeds still have a queue each.
4. A crowd of quiet subscribers all read at the first message, as fast as keepers ring: 2,000 a second.
5. Watchers count in their operator's allowance, and in no user's quota.
