# When a store may answer

**Problem.** There is no leader and no log position that keepers share. A store that starts may have an old
or empty disk, and groups change without anyone agreeing on an order. A read that asks all but two keepers
must still meet every acknowledged write.

## The invariant

"A ready keeper holds everything" is the obvious one, and would turn each spare into a full copy at its first
restart: five copies in place of three. So a ready keeper holds a message *or has seen three others hold it*.
Suppose three ready keepers of five lack it. The one that looked last saw three holders, one of them among
the other two. That one lost the message afterwards and so looked later still: a contradiction. This was
reasoned, then checked by the seeded test, whose observer reads every log.

## Which earlier keepers to ask

| option | verdict (on paper, unless it says otherwise) |
|---|---|
| all but two of the *union* of every group since we were last ready | The first plan. Two dead keepers and one empty newcomer make three that do not count, so the first vote-out would stop the span until the second. |
| all but two of *each* such group | Chosen. `two_dead_keepers_are_replaced` is that case. |
| fence all but two of the old group, as the starting design had it | Enough for five. Of three or four it leaves enough to answer a stale read, and two rival views can fence different stores. |
| fence three of the old group, always | A network of three could never replace a dead store by itself. [Chosen in the end](two-sides.md). |
| fence three, or all that have not been silent for 10 s | Built first. The simulator found its stale read as soon as it let a store join in a partition. |
| a lease: a keeper that hears too few fellows stops answering | Put off, since one store of three could no longer serve reads with two dead. [Added later](#departed-is-not-dead) with a long term, and removed again. |
| fence three, or all that have not been silent for an hour | Chosen at first, and [unsafe](two-sides.md). Alone it would make adding a store to a crippled group stop its reads for that hour. But only *writes* make the old view stale, so the new group answers reads without the fence. |

Sources report their own histories, because a view that we never saw may have taken writes. Its keepers fenced
three of a group that we do know, and we ask three of that group too.

That lets a store that was away for months hold everyone up with a group whose members are gone. Ordering the
groups would cure it, but directories are only partly ordered, and a counter would need a second round before
a view may be used. So a departed and silent store was at first excused: soon if only others named it, after an hour if our
own history did. [That was unsafe](#departed-is-not-dead).

## Holes found on the way, all on paper first

- **A view can come back.** A store joins, takes writes and leaves. The keepers are as before, and two that never
  heard are still "ready in this view". Stores now agree on an *epoch*: span, view, and a digest of the departed
  stores among the keepers. The first test for this passed without the fix, since the holders were in reach and
  were merged from anyway. It needed a second partition.
- **A half-refilled disk looks whole.** It is not empty, and its copies may pass the mark that fellows saw. The
  doubt is now saved before the first copy.
- **"Empty never counts" stops a span** when two stores join while one keeper is dead. An empty disk now counts
  if two fellows with memories of their own never knew the store.
- **"Never count yourself" can last for ever.** Two keepers are destroyed and a third restarts. It has two sources,
  and the dead cannot be voted out without three ready keepers. See the next section.
- **Five new keepers know no history.** Former keepers announce themselves until the span is handed over.
- **Full stores could never restart.** Failed publishes leave messages on one or two of them, which the rest have no
  room to copy. The log keeps a reserve for copies, and past that [readers ask every keeper](#a-group-with-no-room).
- **A home that leaves stops its spans**, since the spares see two holders and must copy everything before they are
  ready: minutes, for a large store. A store now retires first.

## A dead store and a doubtful disk

The first cure let a store count itself, on its fellows' word, once the missing keepers had been silent for 10 s.
It was wrong both ways, and the simulator showed both.

- **Unsafe.** Fellows hear of a write up to a second late. A home on a disk that lacked its last message, with the
  other two homes down, served a page with a hole.
- **Still stuck,** in 17 seeds of 10,000. Each had destroyed a store. The first guess was that two wipes had
  joined it, but a trial loses only two disks. The third was a *good* disk that could not show it: a newcomer that
  restarted before it was ready, a store that restarted twice and had copied in between, or one that had handed the span over.

| option | verdict |
|---|---|
| go on without any store that has been silent for `vote_out_after` | On paper: two wiped keepers would serve a hole while the last copy was away, though both knew that they were wiped. |
| vote out without ready homes | On paper: the same hole, through the directory. |
| make the proof of a whole disk exact | On paper: fellows would track each span of each life, and newcomers still have no proof. |
| three verdicts on a disk: whole, unknown, lossy | Chosen, and [later undone](two-sides.md#nor-for-a-source). Whole disks count at once. After `vote_out_after`, unknown ones do too, if the silent and the lossy are at most two. |

A refuted disk is saved as lossy, since after another restart its copies would make it merely unknown. Without that,
`two_lost_disks_wait_for_the_last_copy` finds a hole. The price is an hour, in place of 10 s, for a third keeper that restarts while two are down.

One more seed had a hole from two wiped stores of three. The first became ready in one span, which made it a witness, and it
truthfully said that it had never known the second. A store is now a witness only once it is ready in every span.

## Fellows' word is not enough

Seed 1033 at f691c79 lost a message. The guess from its faults was a leaver that never checked that its data was taken. The
trace showed something earlier. One holder came back on a disk that was half a second old. Its fellows had not yet heard
of the missing writes, so they confirmed it as whole. It did not count *itself*, but it told the others that it was whole, and they counted it. With
the second holder down and the third behind a bad link, three keepers became ready without the message, and the leaver rightly trusted them.
Seed 17360 at 448cd27, written up as an assumption, was the same rule.

**No test of the disk can mend this.** Take two runs. In one, keepers A, B and C acknowledge a message, C stays down, and A and B
return on disks from just before it. In the other the power fails just before the message, and C stays down. Every store
that is up has the same disk and the same memories in both. So whoever answers in the second run gives a hole in the first.

| option | verdict |
|---|---|
| fellows hear of writes sooner | On paper: narrows the window from about a second to a round trip. Two of three stores restored from one backup still confirm each other. |
| a fourth keeper learns of each write before its acknowledgement | On paper: exact for one missing keeper of five, and costs every publish a fourth round trip to wait for. Nothing for groups of three. |
| a lease on writing, closed when idle or at a clean stop | On paper: a lone message pays a round trip to open it, and a power cut under load proves nothing. |
| the leaver checks that its data was taken | On paper: saves the message, and leaves the pages with holes. |
| trust fellows' word after a minute, where two confirm | On paper: a far shorter wait, but the same hole for any outage of over a minute. |
| **a store that has restarted counts only once it has caught up** | Chosen, as in the recovery protocol of Viewstamped Replication. The rule is now exact: a read is whole if at most two keepers have lost data or been written off, [which none now is](two-sides.md#nor-for-a-source). |

The price is the second run, and it is easy to meet: the first bench with every kind of fault destroyed one store, and killed a third while a second was refilling. A group that loses power and comes back without one store waits for it, for `vote_out_after`,
where it used to serve after 3.5 s. Fellows' word still does two jobs: it shows that a store is new, and it marks a disk as lossy, which blocks a write-off.

The same hole was in two more places: a store that had caught up elsewhere counted in a span that it was still handing over, and a
full store went on without what it could not copy. The seeded test had missed all this since it took care to let fellows see that a snapshot was old. It now restores disks that are 0.3 s old too.

## New, or emptied?

An empty disk used to be judged by its fellows alone: new if two never knew the store, lossy until then. That was wrong both ways.

- **Unsafe** (seed 105992 at eecf7e0). Of two emptied stores of three, one was refilled while the other was down, and so had never known it.
- **Stuck for ever** (seed 12385 at 448cd27, which looked like a leaver's fault and a missed message). Late newcomers shared
  a span with only one keeper that could speak for them. So they stayed lossy, and three lossy disks blocked the write-off of a dead store.

The directory knows better: an emptied store finds its own listing there. Now an empty disk is lossy if the store was listed,
and otherwise unknown until fellows confirm that it is new. Their word is still needed, since the directory that it read may be old.

## Departed is not dead

Seeds 52818 at f691c79 and 313118 at 1970468 gave holes with no disk lost. A partition outlasted `vote_out_after`, with three keepers of one
span on the far side. In the first, their fellows from *other* spans voted them out; in the second, two had just left. Either way they were
excused, which did not count towards the two that can be written off, and the near side went on without all three holders.

| option | verdict |
|---|---|
| an eviction needs votes from each group of the store | On paper: the directory would have to know past groups, and leavers remain. |
| a leaver signs a second record once it has handed over | On paper: exact for leavers, nothing for the evicted. |
| count every departed store as missing | Safe, but a store that returns after months names groups that are all gone, and stops its spans. |
| also drop a reported group that names a store which departed before we were last ready | First built with any overlapping span as the evidence. The scripted split still found a hole, as spans merge when a store departs. |
| the same, if we were ready in the whole span, in this life (23e2f6c) | Ready epochs are ordered by their fences, so such a group is older than ours. But a power cut lost the evidence, and a span then waited for ever for a store that had handed over (1 of 3,000 seeds of leaves, blackouts and old disks). |
| **each store saves the 32 nearest departures whenever it becomes ready, and sources report them** | Chosen. It also ends the 10 s wait. |

At first, leavers were still given up after `vote_out_after` if nobody else was missing, since they promise to hand over. Seed 807463 at f3cbbd2 cut two off beside two emptied disks, and that exception went too.

Three keepers that are really gone now stop their span until their keys return, or an operator gives them up. From outside, that is a partition.

**Networks of three or four.** The side that grows cannot fence the rest, who are enough to answer reads. A lease made those stop after hearing no majority
for half of `vote_out_after`. It needed two mends (seeds 502586 and 324550), and still let [both sides go on](two-sides.md).

## A group with no room

Full stores cannot even out what failed publishes left on one or two of them. So each went on with what it had, if fellows confirmed its disk.
That is the rule of seed 1033 again: a disk that is a moment old is confirmed too, and one store of three then served a hole.

| option | verdict |
|---|---|
| stay unready | Exact. But five stores that fill to their cap and restart then refuse 15 of their 25 shares of spans, and a full disk should not stop reads. |
| skip what too few hold to have been acknowledged | On paper: with two old disks, an acknowledged message has one holder, like a failed publish. |
| refuse only the topics that it lacks something of | On paper: failed publishes fall on the busiest topics. |
| **mark the answer incomplete; the reader asks one more keeper, or all** | Chosen. The whole group holds each message while one of its three copies lasts. Subscriptions wait for room. |

`a_full_group_that_restarts_on_disks_a_moment_old_is_read_whole` shows the hole under the old rule. With the mark but no wider read, seed 869 of 2,000 trials showed it too.

## Does the checker see anything?

Each rule was removed in turn. "Seed" is the first of the mixed-fault seeds 0 to 99 to show a read that could miss a message.

| removed | seed | a scripted test shows it |
|---|---|---|
| the 3 s wait after a start | 0 | yes |
| not counting ourselves at a start | 0 | yes |
| three holders (two would do) | 0 | yes |
| earlier groups | 2 | no |
| the test of a whole disk | 10 | yes |
| sources' histories | 59 | no |
| the saved doubt | none | yes |
| departures in the epoch | none | yes |

That table is from before restarted stores stopped counting. With the rules of 23e2f6c, seeds 1,000 to 2,499 show no such read, and every run heals. Each has 36 random steps
on 3 to 12 stores. Clocks in this test agree, and its partitions cut both ways.

## The finer rules

- An empty disk is a lost one if the directory lists its store. A store is new only if it found no listing of its own, and two fellows (one, in a group of three) never knew it. It saves that its disk is in doubt before it copies anything.
- While a group of three waits to change, two of them and one newcomer still answer reads, since nothing can be written without them.
- A full store that cannot copy what it lacks refuses subscriptions, and marks its answers as incomplete. Those count only in a read that every keeper answers. So a group that is wholly full serves history while all its keepers are up.
- A rehearsal counts only future keepers among a message's three holders, and copies only settled messages. The switch compares everything if one of those keepers is away, has restarted or has lost data.
- For a vote, a fellow's silence counts only from the last time that the voter itself could hear nobody.
- The first cursor from a partial page of only two keepers stays five minutes behind their clocks, since the other three may be paused.

## The finer rules

- **It needs a majority of the group as sources,** since any three keepers that acknowledged a message then include one.
  A store whose own disk is in doubt does not count, unless two others say that it was excused until its present life. Without such a majority, every keeper must answer or be excused.
- **A store that knows it has lost data hears every fellow** that is not excused, since a liar may hide one of the two copies that are left.
- **A span's reads are refused if three keepers have lost data, and one of them knows of damage,** since some message may be gone. A log that is behind its store's saved state counts as damaged. An unreadable last copy counts for its topic alone.
  Stores that catch up from those inherit the doubt, and those that have lost data hand the span over only if they leave. It ends once fewer than three are left. A store drops out by `give-up`, or when its log has all that it counted as lost, and its disk has not gone back. See [Damaged files](../docs/operating.md#damaged-files).

| the last process | left behind | the store serves |
|---|---|---|
| crashed or was stopped | the note | at once, as after a pause |
| ended, and `ledgerpost mark-stopped` was run | the note, moved into the data folder | once three fellows (both, in a group of three) confirm that it has not run since |
| lost power, or let a fellow catch up while its disk could not save | nothing | after catching up |

In a group of three, or of four with a fenced keeper, a plain stop needs that confirmation too.

A [fenced](../docs/internals/replication.md#stores-that-never-return) keeper is not one of the three until it may write again.

A span may change groups several times while a store is away. The store must then catch up from each of those groups, unless a source has been ready in a later one.
Groups are ordered by a [generation number](../crates/replica/src/generation.rs), like ballots in Paxos.

Any member could claim to be such a store, so its operator's allowance pays for what it brings. If it sends at under 1/16 of `repair_rate`, it can hold reads up for only about 30 s a day, and pages then lack what it has yet to bring.

A fenced store that returns can write again once three fellows have saved its return, or two if a keeper has been given up. Its health check names those that it waits for.
