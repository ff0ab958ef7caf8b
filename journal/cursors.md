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

**Marks of keepers that a stream did not sweep.** A stream leaves a message that it cannot judge to a sweep, and a sweep reads the channel's keepers.
A message that is not yet acknowledged may be on one keeper alone. Two seeds changed keepers at that moment: one swept the new keeper and then
took the old one's mark from a held message; the other swept the old keepers while its relay was already replaying from a new one. Held marks now count only for
the keepers swept, and a stream that has swept does so once more at the next change. The second showed only in trials of 110 s with outages of up to 80 s.

## Laps: no separate path for late messages

**Wrong guess: that late messages are the exception.** One message from a fast clock carries the boundary minutes ahead, and everything after it is late. Those were
listed in order of arrival, 28 at a time by a keeper that sent no records, and fetched in further rounds. On real machines two readers fell 34,488 and 12,510 behind.

| option | |
|---|---|
| hold the boundary back from a fast clock | reasoned: does nothing for a slow one |
| list and fetch more at a time | reasoned: as fast as plain pages, but no wide ones, and marks still stop among arrivals |
| read forwards in order of arrival only | reasoned: keepers have different orders, so a sender's sequence would be lost |
| **laps: fix new marks, and scan in key order, leaving out what the cursor has had** | One query and one path. It also removed the rewinding of a sweep's key, and marks that a restart voided. |

| simulated, at 40 ms and 2% loss | ordinary | all late |
|---|---|---|
| 2,000 messages in pages of 50 | 2.7 s | 3.4 s |
| 10,000 in pages of 500 | 3.7 s | 3.7 s |
| 30,000 in wide pages | 1.6 s | 1.5 s |

**What the first version got wrong.** A lap leaves out what arrived after its marks, trusting the next to find it. One of 6,000 trials of 110 s lost a message so: the lap changed to a
refilled keeper, whose copy was dated beyond the lap, and a keeper that kept its mark later got a copy dated behind that. A lap that loses a keeper or a disk
now covers no more than the cursor before it, and copies that are dated back are listed from what the marks cover.

**Which arrivals show that a message was read.** Not one that was dated back, since it may have landed after the cursor passed. And not one that a look-back skipped, which
may be a failed publish that has since been tried again. The first rule for that compared the arrival with the listed one, and left a narrow hole. Closing it raised repeats.
The measure is the share of messages, in those of seeds 0 to 239 that have five stores or more, with kills, partitions, lost disks and wrong clocks.

| rule | repeats |
|---|---|
| before laps | 9.6% |
| a keeper vouches only for the last 13 s, or for an arrival within 2.4 s of the listed one | 12.6%; 14% on real processes. Copies of copies are dated up to half a minute late. |
| it vouches for everything behind its mark | 5.9%, but unsound |
| **the cursor remembers how long each keeper has been read without a gap** | 6.0%, for a byte a mark |

With no keeper down, repeats came from hedged reads: they changed keepers, and the slow one was then not asked what had been read. Forward reads now wait for their keepers, and
ask doubted ones last. With bursts of loss alone, repeats in 100 seeds fell from 20% to 4%.

**On real processes.** The outside check's `local --rate 1500 --seed 11 --faults kill partition empty_disks`, with one node's wall clock four minutes slow and
another's three minutes fast. One run each:

| | before | after |
|---|---|---|
| readers that never caught up | two, 31,400 and 15,821 behind | none; all 27 verdicts hold |
| given again by forward cursors | 5.0% | 4.0% |
| given again by resumed streams | 0.4% | 2.2%, over half of it to one stream that resumed just as the partition healed |

A run in between also gave streams 2.2%, so that may be a real loss. Its cause was not found.

**What is left.** Repeats remain when the keepers that held a message are down or have lost their disks, and when a publish is retried over 5 s later. Clients
drop them by id; within one stream the node does (`one-stream-once.md`). A page is short where a lap ends.

## Each case

A message that is late at one keeper may have been read at another, so a further round asks the marked keepers that did not list it.

| case | what happens |
|---|---|
| a marked keeper is slow | The read waits 1 s for it, or 2 s within a lap, and then turns to another. |
| a keeper has no mark | It is read from 13 s before the oldest mark, up to 2,048 keys a round, and the marked keepers say what the reader has had. |
| the marked keepers that held a message are down | Up to those 13 s come again: **readers may get repeats when keepers fail, and drop them by id.** |
| a lap loses a keeper, or one restarts | The lap stops at the boundary, and the next reads unmarked keepers from before the older marks. If it loses all, it starts again. |
| a copy is repaired over 16 s after its message arrived | It is dated back to 10.6 s after that arrival, so repair does not make old messages late. Such copies are read from the oldest mark. |

## Waits, foreign marks and expiry

**No one keeper can hide a message,** since a read meets each write in two keepers. A liar beside an old disk is a [known issue](../README.md#known-issues). Three of five are enough only if each says that a fourth is [excused](../docs/internals/replication.md#stores-that-never-return), or that both others are given up.
Otherwise a page is refused after 4 s, and for the next minute at once. A keeper that is catching up is awaited for 8 s, and a late answer on a live link for about 5 s.

Stores that are restored from old disks can take themselves for a topic's group. Keepers remember their groups, and a cursor whose marks two of them disown starts again from the topic's first message.

**A cursor is told when messages may have expired unread.** If its reader was last up to date before what the keepers have let expire, the page asks for their [expiry notes](../docs/internals/storage.md#notes-of-what-has-expired).
It says `expired` unless all keepers but one show that nothing was missed. An incomplete page of a topic without chapters goes by the keepers that it has, and leaves the rest to the next whole page.
A stream waits, resumed or not, and any other page is refused, while too few keepers answer to tell. The same goes while only two answer, and disagree. An old cursor can hear `expired` in vain if a keeper lies, or the topic's note is lost. So can one from within 13 s of several messages, after a keeper has restarted or changed.
