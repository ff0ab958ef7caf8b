# Cursors that miss nothing, and repeat only when keepers fail

**Problem.** History is ordered by the sender's clock, and there is no leader. So a message can be
acknowledged *behind* a reader: by a few milliseconds on any busy topic, by minutes from a slow clock. A
forward cursor must still return it, and should not return anything twice. The options in
this table were weighed on paper.

| option | why not |
|---|---|
| the last key only | skips every late message |
| keepers refuse stamps behind a watermark | the origin must stamp again, which changes the id, while the first version may already be on a disk |
| re-read a time window, and list the ids already seen in the cursor | a topic at 2,000/s needs thousands of ids in each cursor |
| each keeper's incarnation and log position (the starting design) | no miss, but a message reaches three keepers at three moments and so is new three times; after a restart every position is void and the whole topic is new again; a keeper that the cursor does not name has no start at all |

**Choice.** A boundary key, plus marks on each keeper's *arrival clock*.
- A position that is a time survives restarts, and gives an unnamed keeper a safe start: the three arrivals
  of one acknowledgement lie within 8 s of each other. Comparing clocks within each answer was meant to cope
  with skew, and did not: see `shared-arrival-clock.md`.
- A repaired copy is dated back by its *age* at the source. Ages need no agreement between clocks.
- A late candidate is checked against the other keepers' marks in a second round. It costs a round trip,
  and only when there are candidates.

**A hole that nearly stayed.** A failed publish leaves one copy, and its retry is acknowledged minutes later.
That copy's arrival is then far older than the other two. So a publish of a message that has been held for over
5 s counts as a new arrival. The price is that such a retry can be read twice.

**Wrong guess: that repeats would be rare.** The first 10,000 fault seeds gave 1.7 million repeats for 5.1
million messages. Each row below adds to the one above.

| change | repeats, as a share of messages |
|---|---|
| as first built | 34% (10,000 seeds) |
| sift only up to the first cut list, and keep the old keepers' marks until the late ones are done | 16% (600 seeds); still 25% with bursts of loss alone |
| also ask the marked keepers that are outside the quorum | 8% (1,000 seeds); 2% with bursts of loss, 0 with skewed clocks |

The last one mattered most in groups of three, where a quorum is one keeper and two quorums need not meet.

**Wrong guess: that late candidates are few.** When a stream changes keepers, the new one lists 13 s of the topic.
At 2,000 messages a second, fetching 120 candidates a round never caught up: live delivery p99 on `failures.toml`
was 66 s, and the reads ran into honest limits (168 throttles). Candidates are now weeded out by key, up to 2,048
a round, and a node runs at most four large sweeps at once. That gave 10 s and no throttle.

**Which arrivals show that a message was read.** Not one that was dated back, since it may have landed after the
cursor passed. And not one long before a listed *publish*, which is a failed attempt that no reader had to see.
Applying that second rule to copies too repeated a few messages 31 s later, so an arrival's last bits now say
whether it was published, copied or dated back.

**A mark among copies.** Seed 200691 of a mix of clock, power and disk faults lost a message to a reader that had stopped part of the
way through late copies. Their keeper was refilled a second time, from another source, and dated them 8 s earlier: behind its own old mark.

| option | verdict |
|---|---|
| a copy of a copy keeps its date, where it used to gain 8 s | Built. It leaves the milliseconds between two sources, and such a mark sits just before an unread message. |
| date each refill later than the last | On paper: sources differ by seconds, and the date must stay within the look-back. |
| void a keeper's marks whenever it stores an old copy | On paper: no reader could get through a backlog during a long repair. |
| **a mark that is part of the way holds only in that life of its keeper, and does not raise the start for other keepers** | Chosen. Other cursors keep their text. A restart in the middle of a backlog repeats that backlog. |

**Marks of keepers that a stream did not sweep.** A stream leaves a message that it cannot judge to a sweep, and a sweep reads the channel's keepers.
A message that is not yet acknowledged may be on one keeper alone. Two seeds changed keepers at that moment: one swept the new keeper and then
took the old one's mark from a held message; the other swept the old keepers while its relay was already replaying from a new one. Held marks now count only for
the keepers swept, and a stream that has swept does so once more at the next change. The second showed only in trials of 110 s with outages of up to 80 s.

**What is left.** Repeats remain when the keepers that a cursor names are down or have lost their disks. Clients
drop them by id; within one stream the node does (`one-stream-once.md`).
