# A tenth down

**Problem.** With 4 of 40 stores down, three keepers of a group are down together 0.39% of the time. Over three times as many publishes were refused. The aim was 0.3% of publishes and 1% of whole pages.

`examples/outages.rs` in the simulator sorts each refusal by the keepers that were running. A row is 12 networks with 50 outages each, 45 s apart, and 108,000 requests of each kind. Both builds get the same outages, and a run repeats exactly.
The draw of outages shows in the first column, whose expected value is 0.39.

| stores go by | publishes refused with under three running | with three or more, before | after | pages with three or more, before and after |
|---|---|---|---|---|
| a kill; any of the four returns | 0.50% | 0.87% | 0.46% | 0.47% |
| a kill; the first returns | 0.41% | 0.71% | 0.63% | 0.77% |
| a kill, 15 s after a return | 0.38% | 0.55% | 0.26% | 0.24% |
| a stop | 0.50% | 1.01% | 0.46% | 1.01%, then 0.47% |
| a reboot with a marker | 0.50% | 1.01% | 1.01% | 1.01% |
| a power cut | 0.50% | 2.41% | 2.41% | 2.43% |

The stop's "before" is the reboot's, since a stop then left a marker. The aim for publishes is missed, and lies below the first column. Only replacing keepers early can reach it.

## Removed

**[A stop ended the life.](a-stop-is-a-pause.md)** By itself that makes the fourth row the first row's "before".

**A fence held in every span.** A store is in five groups. It was fenced as soon as one of them could excuse it, and its fellows then showed that fence in all their proofs. So it needed three fellows to write again even where it had never been excused.
Now a keeper applies a fence in a span only once it has agreed to it there, and no keeper is cleared without the agreement of all. That is not saved: one that has restarted applies all that it knows. It is the whole gain in the first three rows, and costs five bytes for each span in a beat.

## Forced

A goes and is excused. B goes. C, D and E serve. Then C goes too, and A or B returns. All of this is on paper.

| who returns | refused | because otherwise |
|---|---|---|
| A | publishes | [D and E go back to old disks](a-fenced-store-returns.md), and B, C, D and E serve without A. |
| A | whole pages | B, C and D may have written while E was cut off, and D may lie. |
| B, with its note | nothing | |
| either, without a note | everything | Its new life is known to two. If one of those loses its disk, nothing shows its old life to be stale. |

**Favouring A was designed, and not built.** C, D and E can fence B when they find it silent, and save that A's excuse holds only among themselves. A may then write with two of them, and three answers do without B.
But B is then refused just as A is now, and the keeper that went last is no less likely to return first. It wins only if all outages are equally long, as in the second row.
It also makes B, C, D and E wait for A after a power cut, which they need not today.

**Wrong guess: that the client's memory of outages mattered,** as [an earlier entry](a-third-keeper-fails.md) suspected. With three running after kills, at most 0.03% were refused for any cause but the two above.

## Open

After power cuts, 1.2% are refused with *four* keepers running: two have returned in doubt, two are whole, and the fifth is away. If one of the two in doubt was excused, the whole ones hold everything, and the group could go on.
But an excuse ends with the life that it names. It would have to last until its keeper has been ready in that span and three fellows have saved that. Rounds are counted for a store and not for a span, so that needs a new design, and a model first.

## The figures with a tenth down

[This simulation](../crates/sim/examples/outages.rs) keeps four of 40 stores down. Every 45 s a random one returns just as another goes.
Each row is 108,000 publishes and as many whole pages, at 40 ms round trips and 2% loss.

| how stores go | publishes refused | whole pages refused |
|---|---|---|
| crashed or stopped | 0.96% | 0.98% |
| the same, with every outage 3 minutes long | 1.03% | 1.15% |
| as in the first row, but the next goes 15 s after a return | 0.65% | 0.65% |
| rebooted after `mark-stopped` | 1.5% | 1.5% |
| power cuts | 2.9% | 2.9% |

Groups with three keepers down explain 0.4 to 0.5 points of each figure. The rest comes when one of the three is back, and the group [still has to wait](a-tenth-down.md) for another.
