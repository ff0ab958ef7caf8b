# The root keeps time for its crowd

**Problem.** [Among 40,000 nodes](the-full-size-again.md), in calm, the delivery p99 was 15.5 s. Release 0.4.0 had 2.4 s, on other machines. We blamed the hold for order.

## What the run's own files say

| guess | evidence | verdict |
|---|---|---|
| Chapters stalled the busiest topics | No machine named one, and no listed cursor has one. | **Wrong,** and so is that entry's word that they had any. |
| The hold delayed everybody | The best machines have 60 to 300 deliveries over 8 s, of 150,000. A hold would reach all machines alike. | A small part. |
| One overloaded machine's own users | 0.57% never came. Without those the p99 is 7.3 s, and without the three worst machines 5.1 s. | Half of it. |
| **Whole streams stalled below such a machine** | The worst healthy machines have 3,000 to 4,000 deliveries over 8 s, spread evenly up to about 30 s. Of 3,706 listed streams on healthy machines, 233 had their last message 5 to 42 s after the load: 15 of one topic's 189, and 24 of another's 81. None said `interrupted` then, as a hold does after 3 s and a sweep after 5. | The rest. The files do not name their sources, so that part is inferred. |

Nobody left a source whose link was alive. A busy node's tip waits up to 24 s, its patience is 8 s, and a read and 8 s more come before a move.

The notice on all streams of the busiest topic came 3 s after the sybils began. One held message is enough for it, and 290 sweeps follow, each of which holds its stream's live messages back.
`workloads/crowded-topics.toml` shows those: the packets of history rise eightfold for seconds.

## One mechanism for both

A sink could already poll its source, and the poll went up to the root. Now a *prompt* one has the root poll all five keepers, and send their reports down the tree at once. Polls merge on the way, so a crowd costs one round.

| question | choice | why not the other |
|---|---|---|
| How does a stream know that its source is silent? | After five usual gaps, and at least 1 s, it inquires. No answer is evidence. | Moving on silence alone would move every crowd at the end of every talk. Tips are evidence too, but late. |
| Who moves? | Each link of depth waits 0.5 s more, and a move's start goes down the tree. | Otherwise a whole subtree would land on the homes. |
| Where to? | Another home, and never back to the last store that it left. | Through a relay it would come to the first home again, and be sent to the same child. |
| What proves that nothing precedes a held message? | The stream's marks, once they cover the time by which its predecessors were settled. | [We had turned that down](the-origin-says-what-has-failed.md#options), since witnesses report every 10 s and chapters have no common mark. An inquiry ends the first, and each part proves the time by its own marks. |
| How is a mark dated? | By the quickest report. The held message's own is among them, so a late feed makes no proof early. A chapter's is dated by a read, since the message may have come another way. | The wall clocks may be wrong, and a nonce in reports would cost a round for each subscriber. |
| What if no reports come? | After two or three inquiries it reads, and under strain after 8 s. So it does beside a root of 0.4.0, unless the topic is busy enough for its routine reports. | Order's own two budgets, their graded refunds, the stagger and the proof by 30 s of silence are deleted. |
| Does a held sender interrupt the stream? | Only from 3 s after its predecessor must have been answered. | Any refused publish with a successor told a whole crowd that keepers were out of reach. |

Keepers' clocks are taken to agree within 0.5 s, beyond what their reports show. A message that was acknowledged, and missed by the root and by its feed, could be passed if they do not.

## Figures

`slow_machines.py 0-5 workloads/crowded-topics.toml --cost-us 10 --one-slow 90`, one run each on a busy host. The 4,000 nodes ran `harborline.toml` on 25 machines in calm, once each.

| | before | after |
|---|---|---|
| 240 nodes: delivery p99; that of the other machines | 4,032 ms; 2,008 | 2,112 ms; 1,208 |
| their packets of history for each publish | 20.8 | 11.5 |
| 4,000 nodes: delivery p99; packets a publish | 1,520 ms; 120.4 | 1,064 ms; 120.7 |

**The target of 600 ms is missed.** Neither run has a machine that loses most of its packets, as the full size had. In the simulator, a crowd leaves any store that falls silent within 5 s.

`slow_machines.py 0-5 workloads/harborline.toml --faults --cells 32` ran once, with that hour's changes to links. In calm the delivery p99 was 376 ms. With the faults it was 12.6 s, all deliveries came, and 0.76% of the others' requests failed with a quorum.

**The first form starved, as the last budget had.** Its read came only out of the budget for checks. After keepers restarted, a model's outside check had streams of a node with 37 topics stay interrupted to the end of two runs in three.
Their reports proved nothing until they had read, and we did not trace why. The read is now certain. The same check found a failed publish twice in one merged page.

**Two more things were taken back after those runs,** which so do not measure the last form.

| first form | what it broke | now |
|---|---|---|
| Reports that were 1 s late counted as silence. | After a burst, the simulator's slowest machine caught up at 23.6 s, where the limit is 18. With no moves it was 18.3, with no inquiries either 16.9, and with silence alone 18.1. Keeping still while most links are late gave 18.0. | Silence alone, and not while most links are late: 17.5 s. Each is one seed. |
| A resumed stream used reports from its first read on. | Such a proof takes a second. Of 48 readers that kept resuming over chapters, 10 to 48 then kept streams of their own, in half the runs. | It reads for its first 30 s. |

## Swaps that the changed seeds showed

Both were older than this.

| cause | cure |
|---|---|
| "Nothing tells which are under way" is written as a span of 12.7 days. A retry that was stamped further ahead so settled all its sender's held messages. | That span settles none. |
| A look dated a message by the keepers' clock, which had just stepped. A copy's arrival also counts as 15.6 s older than it is. | The message's own stamp must agree. So it now takes a wrong clock as well. |

A model's outside check found a third. A page gave the message that its cursor had passed at once, before the earlier ones that it had been held for. Unless it is its sender's first, the page now reads on from the second place too, and merges the two.
Giving one or the other took a page for each turn between them, and a trial's reader never caught up.

## Left

- A source that is late but not silent keeps its crowd. A witness's earlier stamp for the same message would show that another home is quicker.
- A message behind a failed publish still waits 8 s, unless its sender sends another.
- Resumed streams still read for order, and no budget of their node bounds that.
- A proof by reports takes up to a second, where a read took 0.1 s. With a third of publishes stamped by their clients, and not rising, a model's outside check had a calm delivery p99 of 1.2 to 1.7 s, against 0.2 to 0.6 before.
- Chatty seed 171 now passes, by chance. None of seeds 160 to 219 shows its slow reader of small pages, so that bug has no test.
