# Copy first, and switch afterwards

## The problem

When a group changed, every keeper refused work until it had compared the whole span with its fellows, and copied what fewer than three held.
That grew with the data: with 20 million messages a leave had 45% of publishes refused for 198 s, and 35% of pages for 14 minutes. No test saw it, since their disks were nearly empty.

A leaver did have the spares copy first. But a spare and a home never have equal buckets, so they were listed whole once more. And a newcomer that pushed a home out copied inside the outage.

## Options

| option | |
|---|---|
| read from the old group until the new one has copied, as Ceph does | Reasoned only. Origins, cursors, streams and proofs all go by one view, and each would need two. |
| let the four keepers that stay serve at once, and the newcomer take its time | Reasoned only. They too must see that three others hold everything, and the group has no slack for as long as the copy takes. |
| keep positions in all fellows' logs at all times | Reasoned only. It would cover revocations too, but every idle store would ask about twenty others every few seconds. |
| a record in the directory for each planned change | Reasoned only. It doubles what 40,000 nodes gossip, and the plan of a store that dies stays there. |
| **the author tells the keepers in its beats, and they rehearse the catch-up** | Chosen. Nothing is saved or signed, and a plan ends with its links. |

The rules for becoming ready are untouched. A rehearsal only leaves a memo of positions, and the catch-up uses those as far as its sources bear them out.
So a lie, a crash or a race in the planning costs the old outage, and never a message.

The price is that hardly a rule could go. A revocation, a lost disk and a power cut still need the whole catch-up, and retiring still keeps a small network from shrinking below three.

## The model

[`models/copy-first.rs`](models/copy-first.rs) visits every state of five stores, with groups of three, two copies, two changes in any order, restarts and an old disk.
It takes fences and generations as given. The design has no fault in 191,701,195 states. It was written before the code, but its whole run ended only after the code had landed.
Each rule is needed:

| left out | how the group takes over with too few copies |
|---|---|
| positions, and not dates | A keeper gets a copy with an old date after the rehearsal. |
| positions are noted before comparing | A publish comes between the two. |
| whoever vouched is a keeper | The leaver was one of the holders. |
| whoever vouched answers again | It was a newcomer, and has restarted and dropped its copy. |
| a position holds in one process, while nothing is dropped | The same, and it answers. |
| a new source is compared wherever it holds anything | The only holder in reach was away during the rehearsal. |
| our own loss voids the memo | We drop what we had copied. |

The fourth was not in the first sketch, which took an absent voucher for one that had died just after the switch. That is true only of a store that kept the span already.
The first model had a proof as a step of its own, and passed 9 GB before its first result.

## What each part gains

Eight simulated stores with 2,000 messages of 1 kB, a `repair_rate` of 20 kB/s, 40 ms and 2% loss. Each cell has the requests that were refused in four seeds, and the slowest of all.

| change | as before | copying first, and comparing everything at the switch | and comparing from positions |
|---|---|---|---|
| a join | 0, 0.7 s | 0, 0.9 s | 0, 1.2 s |
| a join that displaces its operator's other store | 0, 3.7 s | 0, 3.8 s | 0, 3.7 s |
| further places | 32, 8 s | 0, 0.6 s | 0, 1.2 s |
| a leave | 6, 8 s | 0, 1.0 s | 0, 1.3 s |
| a vote | 0, 2.4 s | 0, 1.0 s | 0, 1.0 s |
| two leaves at once | 288, 8 s | 0, 1.4 s | 0, 1.1 s |
| two displacing joins at once | 28, 8 s | 0, 1.2 s | 0, 1.3 s |

So at this size positions gain nothing, and cost a round trip. The simulator's disks answer at once, and 2,000 entries fit one list.
They are for large logs: a plain join copies nothing before the switch, so all its gain below is theirs. The 3.7 s is [a fault of its own](#what-went-wrong).

Six real stores of 0.5 GB, with 2 million messages, on three busy cores (`scripts/regrouping.py join leave`). The two programs ran in turn.

| | before: refused publishes and pages, and the pages' p99 | now |
|---|---|---|
| a join | 58 and 83, 8.0 s; none, 0.21 s; none, 0.31 s | none, 0.04 s; none, 0.15 s; none, 0.03 s |
| a leave | 4 and 127, 24 and 144, 1 and 145; each 8.0 s | none, 0.51 s; none, 0.31 s; none, 0.16 s |

The script ends a join once nothing has been copied for 4 s. In the two quiet runs of the old program that was before its newcomer had begun, so its copying overlapped the leave.

These ran once each, on eight cores of their own:

| | refused | p99 of publishes and pages | slowest |
|---|---|---|---|
| 2 million: a join, a leave, a vote | none | 0.02 s | 0.31 s |
| the same at 40 ms and 2% loss | none | 0.10 to 0.54 s | 1.26 s |
| 10 million, on a disk: a leave, which took 90 s | none | 0.02 s | |

A store of 15 GB was not tried: the machine had no room for six.

## Decisions within it

- **A rehearsal copies only what three hold and one has settled.** Any other copy must be new to readers, and so must arrive after the switch.
- **So it waits while today's keepers catch up or repair.** Until then much has only two holders, and would be left for the switch.
- **Keepers copy in turn,** or both spares would copy what a new home is about to have. Today's homes come last, since they would list all that the others have copied so far.
- **Of two changes of one span, that of the lower id goes first.** A first design had a flag for a plan that is about to be made, and a grant. Working on one plan at a time needs neither.
- **Logs under 64 KiB rehearse nothing.** Otherwise a hundred stores that found a network would join one by one.
- **Patience goes by the second largest log,** at 1/16 of `repair_rate`. A fixed hour would cut off a store of 100 GB, and progress is only its own word.
- **A joiner is heard though it is unlisted,** if its plan has the credential of its link. It has no say in the clock or the retention.

## What went wrong

| fault | found by | fix |
|---|---|---|
| A joiner waited 10 s for dead stores that it had never met. | an old test's count of stores | 5 s, unless the store had been taking part |
| Reads stayed refused after a late leaver had been merged from. Only a digest of its whole log ended that wait, and a merge from positions has none. | the faults at each step, on two seeds | Having merged from it is enough. |
| The last one or two messages waited up to 3 s behind the new home's bulk, at the cap on repair. | the slowest request of one seed | A catch-up has a cap of its own, for which the background pays too. Two slow seeds of 24 went from 1.5 s to 0.6 and 0.7, and the rest stayed as they were. |
| Pages lacked what a voted-out store had acknowledged apart, on 4 of 9 seeds. It listed itself again while keepers copied from it, which ended their wait, and their catch-up left it out as slow. | [voting early](replacing-early.md), which made an old test meet that case | The wait outlasts a change of group, for a store that is a keeper in the new one. |
| A store that was linked and silent could not be voted out, since a plan against one that has sent a beat is not heeded. | reading | Silence counts. |

## Faults

The simulator struck each of seven changes with a kill, a power cut, an empty disk and a partition: every 500 ms from 6 s before the switch, and every 50 ms around it. The victims took turns.
In all 1,176 cases every acknowledged message was then in its pages, and on three keepers. Two runs of real processes, with 51 kills and cuts over a join, further places, a leave and a vote, lost nothing either.

## What is left

- A store that vouched and dies in the last 2 s or so, before anybody has noticed, voids the positions. That switch compares everything: with real processes under kills, one leave had a p99 of 7 s, and one page refused. That this was its cause is a guess.
  The model suggests that one which kept the span already need not answer again. That [was built later](a-voucher-that-died-before-the-switch.md).
- A revocation is not rehearsed. Keepers now [serve while they copy](serving-while-a-revoked-store-is-copied.md).
- A member's plan can hold other changes of a span up for one patience, which is four hours at 15 GB. It refuses nothing meanwhile.

## Runs of the script

One keeper of both groups may die just before the switch, which then costs no more than a death just after it.

`scripts/regrouping.py join leave vote` fills six stores, and publishes and reads 50 times a second while they change. Each row is one run, on eight cores:

| | refused | p99 | slowest |
|---|---|---|---|
| 2 million messages, 0.5 GB a store | none | 0.02 s | 0.31 s |
| the same with `--rtt-ms 40`, at 2% loss | none | 0.54 s | 1.26 s |
| six machines with 10 to 16 GB each: [a leave, a refill and a join](changes-with-fifteen-gigabytes.md) | none | 0.20 s | 0.95 s |
