# Keepers ring for watchers

**Problem.** Each subscription had state at a root and four witnesses, so the work after a fault grew with subscriptions and not with messages.
In the simulator an outage added 95 packets a publish with the active ones, and 222 with a month's quiet ones. This entry is about the keepers' half of the remedy. [The manual](../docs/internals/bells.md) says what it does.

The plan was a watcher with four proofs, kept on all five keepers by repair, with an address, a table at each keeper, and snoozes beside a live feed. Most of that changed.

## Three proofs, and repair as it is

A message is on three keepers and a watcher on four, so two have both, and one may lie. That was the reason for four proofs. But repair compares sums over whole spans, and spares take no part.
Keeping watchers on all five would have needed a second kind of comparison.

It is not needed. The acting homes fetch every message and every watcher, so both meet on three of them. One rule closes the gap: a watcher that comes as a copy is rung if its topic has had a message lately.
`a_watcher_that_two_homes_missed…` has the worst case, in which the only keeper with both keeps quiet.

The opposite case was missed at first. The watcher is on the homes, two of which are down, and the message goes to the third and both spares. When the two return, their copies are settled and dated back, and those did not ring.
So the third home's word was the only one. Such a copy now rings up to an age of one hour, by when the spares have the watchers.

So three proofs acknowledge a watcher, and a node can subscribe with two keepers down. A fourth keeper is asked too, since that spare takes a dead home's messages.

## No table

| where the watchers are looked up | why not |
|---|---|
| all in memory, with a quota for each operator | A copy does not say who paid for it. A watcher that is refused or dropped for room is silent. |
| a filter of the watched topics, in front of the log | It needs a new part in the index files. |
| **the log, with a cache of the topics that have messages** | It costs one query for a topic's first message in six hours. |

The disk is then the only room, and allowances already share that. A month's 11 million watchers on 6,000 stores are 7,300 each, with four copies. With a renewal each week and 30 days' retention, they take about 6 MB a store, by arithmetic.

Every bound in memory has a way out that loses nothing: the log is searched again, or one bell stands for all of a listener's topics.
A seeded test runs a keeper with room for 40 watchers and 40 bells through 300 runs of lost bells, failed queries and restarts.

**A watcher names its whole topic.** At first one watcher stood for all ids at its position, so that it covered the topic's contents too. Then anybody could ring a crowd again and again with made-up ids.
Now only a pointer rings across ids, and only keepers can write one.

**An expired watcher would have been an expired message.** Notes of expiry go by position, so every quiet topic's readers would have heard `expired` after a month. The log now leaves watchers out of them.

## No address

A stored address is wrong behind NAT, and after every change each of a node's watchers would have to be written again. Routing by id needs nothing: the keepers of a node's own position are linked to it.
That is three hops, and two with the entries that a watcher names as hints. Sending bells as bare datagrams was not built.

**Wrong guess.** That a keeper with a link to one of those should always use it. If that store dropped bells, every repeat died there. A test with six such stores among 40 found it, and every fourth try now goes through any neighbour.
The same test then found that five keepers are too few for the last hop, so half the tries take any store of the cell.

**Left.** That test asked for every bell within 16 s, which its three seeds met by luck. In 7 of 28 seeds, 1 to 3 of about 200 watchers waited 39 or 71 s.
Those are the times of the fourth tries, so for such a pair the other three seem to end at the same stores. More tries through any neighbour should shorten that, and were not tried.

## No snooze

By arithmetic, at 40,000 nodes a keeper would ring a subscriber with a live feed 1.1 times a publish, at one bell a minute. A bell and its answer take about seven packets over links.

| beside a live feed | packets a publish |
|---|---|
| three homes ring once a minute | 23 |
| one does, and the others once in ten minutes | 10.5 |
| the same, and the one expects no answer | 8 |
| tips, as they are | about 4 |

The model that the plan came from had counted two packets for a bell. So a subscriber with a feed says `Stop` and keeps its tips, and snoozes were not built.

A stop needs no frame to end it: a forward read does, which whoever drops a feed makes anyway. An answer carries its node's latest nonce, so a stop that such a read has overtaken does not count.

## Repeats do not end after ten minutes

A node that is cut off from one group, and hears the rest, would then miss a message in silence. Repeats slow down to a sixteenth of the silence instead: about 220 in a day, where ten minutes at 8 s would be 77.

## Knowing that a quiet stream is held up

A listener on the large side of a partition cannot see that three keepers of a far topic are on the other. Asking every cell each 20 s would take 26 packets a publish.

The keepers that stay on its side know for free, since fellows watch each other. They ring the span's watchers after 30 s, and the reads that follow fail.
A shorter wait would have every watcher of those groups read during brief faults: with a tenth of the stores away, 0.9% of the groups lack three.

Nobody rings if the keepers that hold the watcher are all on the far side. With a tenth away, that is one in a hundred of those groups, or one in twelve once changes of group have left it on the homes alone.
On the small side of a partition the keepers stay silent, or nearly all their watchers would read after the heal. A keeper judges that by its other fellows.
So four neighbours on the ring that are cut off together can ring in vain, which costs each of their watchers one read.

## What it costs

One simulated run on the real transport: 384 stores and 256 relays in 64 cells, at 40 ms and 2% loss. Each relay watched one topic, read it, and was rung for it three times.
Probes went on meanwhile, so reads and acknowledgements are differences from an idle spell, and good to about 3 packets.

| | its own packets | second copies | acknowledgements |
|---|---|---|---|
| a watcher | 8.9 | 4.4 | about 1 |
| the read after it | about 10 | 0 | about 2 |
| three bells and their answers | 10.4 | 0 | 4 to 8 |

So subscribing takes about 26 packets on idle machines, where a feed took about 45 on real ones. A watcher's request was at first sent twice, as a publish is, which made that 31. Its proofs still are.

Five stores took 12,000 watchers, and then one lost power and two their disks, in turn. Each was ready after 3.5 s, and no bell rang. The next message in each of the 3,000 topics rang all its four listeners.

## Left to do

- A keeper forgets who has said `Stop` when it restarts, and rings again for its last ten minutes. Saving the oldest unanswered arrival would spare most of that.
- Each store's flag is a record of its own in the directory, beside its listing. A store that joins sends both together, since a second wave of gossip cost each relay half as many frames again.
- A full store takes no watcher, nor does one where the operator's allowance is spent.
- Witnesses keep their state, since streams with a feed are as they were. Nor is a crowd with a feed paced when its root dies.

## The finer rules

A watcher is an 85-byte [record](../docs/internals/protocol.md#records) of its listener's, paid for as any publish. Its topic's id is the first 8 bytes of the real one, and `watchers`, so it has the same keepers.
Its body is not sealed: the rest of the real id, and 8 bytes of the ids of two of the listener's entries.

A stop lasts until the listener watches or reads the topic forwards, or the keeper forgets it.

| when | a keeper rings |
|---|---|
| a message is published there, or copied, unless it is [settled](../docs/internals/replication.md#settled-copies) and an hour old | each armed watcher of the topic, 2,000 a second |
| a [pointer](../docs/internals/chapters.md) arrives | those of the topic and of its contents |
| a bell is unanswered | again after 1, 2 and 4 s, and then every 8 s. After two minutes it waits a sixteenth of the silence, up to ten minutes. It gives up after a day. |
| the listener links to it or reads there | those again, at once |
| it starts | for all that arrived in the ten minutes up to its last arrival |
| repair brings a watcher | that one, if the topic has had a message lately |
| most keepers of a group have been out of its reach for 30 s, unlike its other fellows | all watchers there, once. Their reads fail, so their streams say that they are held up. |

| what | limit | beyond it |
|---|---|---|
| watchers in memory | about 500,000 | Those of the quietest topics are read again at their next message. |
| the same, of one topic | about 130,000 | They are read for each message, and a stop is not remembered. |
| topics whose watchers wait to be read | 4,096 | The log is searched later for what has arrived meanwhile. |
| unanswered bells | 262,144 | The listener with the most gets one bell that stands for all its topics there. |
| listeners that have any | 65,536 | The one that has been silent longest gets no more repeats. |
