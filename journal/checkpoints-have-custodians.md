# Custodians keep copies of checkpoints

**Problem.** A checkpoint was on two disks, while the guarantees allow two to be lost. Four tests were expected to fail:

| case | cause | what mends it |
|---|---|---|
| Both ends lose their disks. | No third copy. | Sealed copies with custodians. |
| An emptied store agrees late beside 600 dead partners. | It could not tell who had signed, so all shared one window of dials. | The copies say who. Those not yet dialed are knocked, and go first if they answer. |
| A twin signs while it reaches no custodian, and dies. | Nobody whom the survivor asks had heard of its partners. | It entrusts the copy to that partner, which takes it there. |
| A store and all its custodians lose their disks. | Nobody told an idle partner. | A store whose disk has gone back says so in the directory. |

## How many, how soon

| option | verdict |
|---|---|
| Show a checkpoint only once a custodian has it. | Reasoned: exact, but a node that cannot reach one group could then use no other. |
| Each end sends to three at once, at most once a second. | Counted: a quiet node signs every 10 s, so that limit never applies. Twelve packets a checkpoint would be about 3% of all. |
| One end sends to one. | Reasoned: three disks, but none beside an end that has not upgraded. |
| **Each end sends to one at once, and to two more within a minute.** | Kept. The higher id avoids the lower's choice, so four disks have it. |

In `slow_machines.rs`, with 80 nodes and 623 publishes, one seeded run each:

| | packets a publish | checkpoints' frames | their share of bytes |
|---|---|---|---|
| before | 84.4 | 134 | 0.03% |
| after | 84.8 | 293 | 0.18% |

That run is 30 s long, so it has none of the later sends. By counting, they add 0.3% at the target load.

On 15 real nodes at 600 publishes a second for 20 s (`busy-node.toml`, one cell, one run each), their share of all bytes was 0.02% in 0.4.0 and is 0.14% now.

A copy's version is the sum of its totals, in the clear. So the highest wins whatever the order, and an old disk or a twin overwrites nothing. A custodian learns how busy a link is, and nothing of its balance.
A number for each process would have hidden that too, but needs [the rules of the partners' list](a-twins-deposit.md) for every row.

A copy is adopted only while there is no link, as if the peer had shown it. If the two have met without it, the link is closed, and the next hello carries it. So a peer of 0.4.0 learns it too.

## Suggestions that were wrong

- **That a partner tells a dead peer's custodians.** An idle link never finds its peer dead. Only the twin knows that it has reached none, and it knows while it lives.
- **That a store speaks up when its recall is empty.** Every first start has an empty recall, and old disks have a full one. Fellows can prove a setback, and that is rare enough to announce always.

**Wrong at first.** Each custodian took a token of its own from the limit on prompt frames, so on a busy node the first starved the second. `a_new_checkpoint_outlasts_both_its_ends…` showed it.

**A flood outran the disk.** The rows were bounded, but their saves were not: each made-up copy queued a write and then a removal, ahead of the ledger's own saves, and on a slow or full disk that queue grew without end: 507,263 saves waited after 460,000 copies.
Now one batch of copies is on its way at a time, and a row that is evicted before its batch leaves is never written. A limit on each sender's rate was rejected, since a dropped copy is not sent again until the next link.

**Left.** Both ends lose their disks within a round trip of signing, or two seconds if both are busy. Strangers have no copies, since keys are free.
A relay cannot write in the directory, so if it loses its disk with its whole group, an idle partner in another cell finds out at its next use. So does every partner if no fellow of a store kept its disk.
Work that the two do before a copy returns is counted against its totals, as after any lost disk.

**Cost.** About 8,000 rows of 300 bytes on a store at the target size, and up to two more syncs a second there. A store's comparison is 14 kB on each new link to a custodian.

## Where the copies go

**A checkpoint between members outlasts both ends' disks.** Each end seals it, so that nobody else can read or forge it, and leaves it with its *custodians*, the keepers of its own position.
One gets it at once, or within two seconds from a busy node, and two more within a minute. On each new link the two compare what they have, and the node adopts any later checkpoint.

A node that reaches no custodian gives the copy to the peer that signed, which takes it there. A store keeps up to 65,536 copies, and then drops those of the family that has the most.
