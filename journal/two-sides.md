# No silence stands for a fence

**Problem.** A new group fences three keepers of the old one. A group of three or four may not have three in reach, so keepers that had been silent for
`vote_out_after` were taken as fenced. Both sides of a long partition could do that, if stores joined on each. In 1 of 6,000 trials of 110 s, five stores
shrank to four and split two against two, and each side got back a store that had been voted out. Each then took writes that the other's readers missed.

Reading the rule again found three more ways to the same end. Each now has a test in `scenarios/splits.rs`.

- A lone store with a newcomer answered reads without a fence, and for ever, while the other two went on.
- A group of any size went on without stores that had been silent for as long as messages are kept. That assumed that they had taken none since.
- A network's second store and two newcomers could begin without its first, which had begun with two others.

| option | verdict |
|---|---|
| a majority of the group as it stood, with a lease on the rest | The first plan. Two of three write off the third, and go on with a newcomer. One of the two then loses its disk and starts beside the third, which is a majority again, with a whole source and no memory of the newcomer. Two losses, and a hole: the old rules give it in `a_store_of_three_that_was_cut_off_misses_nothing_when_an_emptied_fellow_meets_it`. |
| of four, the half with the first keeper goes on | On paper: the same hole, and it helps only half of the networks that lose two. |
| **always fence three; an operator can give a store up** | Chosen. The lease, the dating of beats and the list of written-off stores in each beat all went. |

**The operator's word.** A store whose key survives can be started on an empty folder, as before. For a lost key there is `store.dead`, which makes the store count as that
empty disk while it has no link. A signed record in the directory would need only one command, but the operator key that could sign it may have died with the machine, and
it would let one member declare a loss in others' groups.

**Reads without a fence** were open to any keeper of the new group. With three newcomers, those alone make a quorum, and the one old keeper that they heard from
can forget them. Now only a keeper of an unfenced group of three may answer, since that group and all its successors need it.

**The price.** A network of three that loses a machine no longer takes writes an hour after a fourth store is added. It takes them as soon as the operator acts,
and otherwise never. A network of four that lacks two refuses reads too, once a store joins. In return, a lone survivor of three serves history for ever, where the lease gave it 30 minutes.
The first 2,000 trials met that wait once (seed 52, which destroyed one of three stores before it had handed over).

## Nor for a source

One use of silence was left. After `vote_out_after`, up to two silent keepers were *written off*, and disks that had restarted and showed no loss were trusted.
The docs counted a write-off as a lost disk, which made the rule true by definition. Seed 118350, of 3,000 trials of 110 s with partitions, joins, leaves and old disks,
showed what that hid: one disk that was 0.6 s old, its two fellow holders cut off, and a hole in pages, cursors and streams. Only one disk had been lost.

| option | verdict |
|---|---|
| keep it | The hole needs a very recent snapshot and an hour's partition together, and a group that loses power with one store mends itself. But it is a wrong answer. |
| write off one keeper at most | On paper: the same hole with two old disks. |
| trust a disk that was stopped cleanly, in the life that fellows last knew | On paper: sound, and would spare rolling restarts. No help after a power cut or a kill. Not built. |
| **wait for the store, or for the operator** | Chosen. It is the starting design's rule, and `store.dead` now makes it bearable. |

**The price** is a span that stays refused until somebody acts, where it used to come back after an hour. It takes a dead keeper that is not yet voted out, and two more that are
missing or restart together. Of 3,000 trials, 110 destroyed a store amid their other faults, and 34 of those needed the operator, whom the trial now plays.
