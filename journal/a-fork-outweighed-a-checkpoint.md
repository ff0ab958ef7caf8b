# A fork outweighed a signed checkpoint

**Found by** a model tester (N17). Two ends lost their disks, and signed a larger sum the other way before a custodian came back. Its copy was then never returned, and soon overwritten.

**Cause.** Copies were ranked by the sum of their totals. Checkpoints are only partly ordered, and a sum hides that.

## Who can tell that one covers another

| option | verdict |
|---|---|
| Send the eight totals in the clear, perhaps with secret offsets. | Reasoned: custodians could follow each balance's changes. |
| The owner fetches all copies once at each start. | Counted: 1.2 MB for each start of a store at the full size, just when a power cut has made many start. It would have worked with custodians of 0.5.0. |
| Secret weights in the sum. | Reasoned: still a total order. |
| **The custodian returns each copy that differs, and the owner judges.** | Kept. Four bytes of the cipher's tag tell two of one sum apart. |

Frames come in any order, so the custodian says how many it returns. The owner sends it nothing until all have come, and nothing of that peer until its own disk has them.

## Joining the two

**Wrong at first,** on paper: to adopt the copy in place of the fork, which rolls the fork back while the peer is away. Then to send it on the open link, so that each side raises its own totals.
But a lifetime's debt without the forgiveness that went with it cuts an honest peer off. Both sides' totals must count at once, on both ends.

So the account saves it as a *fork*, the link is closed, and the next hello shows it. Both ends join it before any work, as they already did with two hellos that differ. It is dropped once a checkpoint on disk covers it. Beside a peer of 0.5.0 it waits on disk.

## The known rows

| row | result |
|---|---|
| K5, a stranger's checkpoint | **Narrowed.** The member leaves a copy once the stranger has passed the ratio check. Such copies are evicted first. One that has served nothing gets none, since 10,000 free keys would each cost three custodians a row, and a new key sheds that debt anyway. |
| K40, a relay and all its custodians | **Mended.** Stores announce their setbacks already. A partner now tries its link to a relay whose custodians have all announced one. |
| K4, both disks within 2 s | **Open, and not built.** To show a checkpoint only once a custodian has it hides the loss, and breaks promise 3 for a node that reaches none. The real fix withholds the second signature until a third disk has it. Every link of a node would then stop when its five custodians are slow, and faults already spread too far. |

**Tests.** `fork_outweighs_a_kept_checkpoint`, `…is_joined_with_a_greater_fork_whenever_an_end_loses_power`, `a_fork_waits_on_disk…`, `…though_one_is_a_stranger`, `…its_disk_with_all_its_custodians`.

**Cost.** By counting, a comparison grows from 14 to 19 kB at the full size, and the owner seals each copy for it. A custodian returns its stale copies on each new link: those of the last minute, or up to 400 kB if it is no longer sent any.
An account with a fork has format 2, of which 0.5.0 keeps only the checkpoint. A custodian of 0.5.0 still returns only greater sums.
