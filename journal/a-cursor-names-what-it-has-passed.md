# A cursor names the held messages that it has passed

**Problem.** [The reader's hold](the-reader-holds-a-sender.md) ended the swaps, and was taken back for what it cost. Its cursor stayed behind a held message, so a reader that resumed often got 1.3 repeats a message, and slow machines took 23.8 s to catch up after a burst where they had taken under 18.

## The cursor

| option | verdict |
|---|---|
| Hold the whole stream | The cursor is then right, but any writer stalls a topic for 8 s with a false name. Not built. |
| Stay behind, and list what has passed | It grows with the topic's rate: 8,000 ids in 8 s at 1,000 a second. Not built. |
| Move on, and list the held keys | A held message that only the root has yet is in no read, and the marks have passed it. That loses it. Not built. |
| **Both places, and the names of what is held** | The reader goes on from the second place only once it has found them all, and otherwise from the first. So a mistake costs repeats, and never a message. |

A burst is named by its last id and a count, since each message names the one before. A sum of the ids catches a forged link. The second place is that of the last message given, and not the last that came, so a backlog that waits whole and goes in order has plain cursors.

Release 0.4.0 has no spare bits in a cursor's text that it would ignore. So cursors have names only once every store says that it can read them. A relay that upgrades after the last store can still refuse one.

| a reader that resumes every 2 s at 100 messages a second and 2% loss, beside a sender that is always held (simulator, 4 seeds, 6,024 messages) | repeats |
|---|---|
| with the hold switched off | 29 |
| with names that are looked for in one page of 500 | 6,219 |
| in as many pages as it takes | 87 and 194, in two builds |

Those that were traced come from below: a page that cannot tell what only the root had listed repeats a second's messages.

## The burst

The test is `slow_machines_recover_within_three_seconds…`, where the limit is 18 s. Each row adds one change, and each is one run of one seed.

| | caught up by |
|---|---|
| the hold switched off | 16.9 s |
| the first try | 23.8 s |
| a later message settles earlier ones, since it tells which was the first under way | 21.0 s |
| no reads to date a message that has just been sent | 23.7 s |
| each node puts its read off by up to 2 s | 23.5 s, and 19.1 s after an unrelated change |
| **the origin renames a waiting publish whose predecessor it has refused** | under 18 s |

My guess was that reads were too many. They were some 150 in the run. The cause was that any were needed: an overloaded origin refuses the first in its line, the next leaves with that one's name, and all subscribers wait 8 s and then read at once. The delivery p99 was 11.7 s against 3.5 s.
The three earlier changes stay for other reasons. The first bounds a steady sender's wait by its failure, the second spares four reads when a home dies, and the third spreads a crowd.

## The rest

| fault of the first try | change |
|---|---|
| Readers of 0.4.0 lost stragglers over a restart. | The note is back. It may name another user's message, so a predecessor counts only if it is the same sender's. A start deletes the note, which a crash would make stale. |
| Copies that were carried home had no envelope. | They keep it. A record with no room for one counts as following any. |
| A repeat's count was wrong after a reordering. | The stream remembers where its numbering departs from that below. |
| Past its memory, a stream released every sender unproven. | A backlog waits, and a live stream ends so that its client resumes. Only IRC and rooms release, and only the heaviest sender. |
| A slow clock could pause other senders. | Only a backlog pauses. |

**One age for a whole line was wrong.** The first try dated a sender's last held message, and took all with smaller keys to be older. After a clock was set back the last key was the oldest message (chatty seed 162). 
But dating each by itself was worse. A backlog with 700 false names filled the hold at every resume and gave 42 messages in 40 s, which is why a backlog now waits. And readers that left every few seconds never got through a backlog with 50 gaps (seeds 2279 and 54001507).
So the shortcut is back, for messages that do not look just sent. A clock that was set back to a wrong time then broke it again (chatty seed 160), so it now stops at a pause of 10 s and allows 10 s more. A step back of over 10 s within one unbroken talk can still deceive it.

**A reader needs more than its first page.** Where a page over tiny chapters took 3 s, one that left a second after it was answered never saw a probe end (seed 59). Such a stream now dates its lines first, which takes a round trip each, and the page that finds what a cursor has passed counts as a probe.
A reader that always leaves with its first page can still stay behind. Of 200 seeds with a liar, 4 ended with one that was late, all beside `HidesAhead`, which makes a page take 3 s. Trusting a broken lap that has three keepers mended none.

**A message that was held past its page came twice**, in one real stream of 55,000. By reading, the count that guards a repeat took in those that the page had left out. Such messages are now remembered by id. No run has reproduced it.

**An empty disk is no sign of a first start.** The origin named no predecessor then, and 14 of 80 streams swapped a pair. A real node now never takes itself for new.

**Each page of a backlog paused for a second**, so that it could go in history's order. On real processes a reader that stayed under 2.5 s then got nothing in 13 resumes. Only a stream's first second pauses now.

**Equal stamps broke a proof.** The first that was under way was known by its stamp, so a later one with the same stamp stood in for it (seed 1001). The proof now needs an earlier stamp.

**A stored message may be on no stream.** History showed a failed try's copy that a sweep did not bring, and the message after its retry took that for proof (seed 1218). While a retry is under way, the origin now gives no stamp to prove anything by.

**A stream dated every held message before it read again**, at one read in 2 s, and so was minutes late (seeds 1117 and 1169). It now alternates.

**Saying `interrupted` only after 11 s was wrong.** It kept a false name from causing the notice. But a message that leaves beside its sender's retry can name nothing, since readers may have the retry's first copy, which names less. It then waits 8 s with no fault anywhere (seed 1000), and the stream must say so.

**A sender that outruns all reading now lags.** Live messages used to be given beside its backlog. That is a swap, so they wait.

## What order costs

`ledgerpost sim WORKLOAD --nodes 160 --duration-s 60 --packet-costs 115,70,170,80,140,60,90,230`, with seeds 1, 2 and 3. Before is 6c1d5003. After is the hold as it first landed, on a tree that also had unused bells and other mends of cursors.
The outages kill a tenth of the nodes for 15 s, and then cut a tenth off for 10 s. Each node has one user, so all its messages in a topic wait for each other.

| | before | after |
|---|---|---|
| packets a publish, `harborline.toml` | 136.4, 136.8, 140.2 | 136.8, 138.3, 139.4 |
| delivery p99 | 437, 431, 438 ms | 437, 438, 431 ms |
| packets a publish, with outages | 160.4, 153.4, 166.2 | 173.3, 160.8, 172.0 |
| of those, for history | 26.0, 24.1, 28.9 | 38.8, 32.2, 35.8 |
| delivery p99 | 1,160, 821, 1,290 ms | 1,177, 1,108, 1,084 ms |

So calm costs nothing that shows, and outages cost 3% to 8% more packets. No real processes were timed.

Of the 2,308 reads for order in the first run with outages, 2,125 were for messages that named nothing. A restarted origin does not know its users' last messages, so each stream that hears from it within 30 s reads once.
Three ways to spare those were not built. A stop could save all its recent topics. A lease on disk could show how long the node was down. And a stream's own marks may cover the restart, though seldom in the first seconds, when busy topics hear from it.

## What is left

- A message that leaves beside its sender's retry waits 8 s, if other messages came between the retry and its first try.
- A retry that reaches a shared stream again is given at once to those who joined since, whatever it follows.
- Rooms' messages have no sender's name, so all accounts of one node wait for each other in a room.
- One who joins a shared stream waits for what it holds, and is refused after 8 s.
