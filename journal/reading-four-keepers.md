# One lying keeper hid messages

**Found by** [the trials](one-liar.md), and shown to be wider by the outside check of 4ed7657.

**How it showed.** A keeper that left messages out of its answers made complete pages with holes, and cursors and streams skipped those messages for good. It took two keepers
that were down, or two homes that had missed the write. The trials had excused it: a liar's seeds drew no other faults, and a page could lack a message for 5 s.

**Cause.** A write is on three of five keepers, so a read of three can meet it in the liar alone. Reads took the three homes, and settled for any three under strain or after two tries.

**Fix.** A read is *sure* with all keepers but one (`quorum::is_sure`), and only a sure read moves what a cursor covers.

| reader | with three of five |
|---|---|
| a page, or a topic's contents for writers | is refused as `Unconfirmed` after 4 s, about the time of a restart, and then at once for a minute |
| a partial page | has all that the three hold, and is incomplete. See `cursors-of-incomplete-pages.md`. |
| a stream | sweeps in the same way and goes on. It reads again after 4 s, and then ever less often, until a read is sure. If that brings something older than it remembers, it ends, and the client resumes. |

A root now polls its spares too, since three homes' reports no longer cover anything.

**Three are enough once a fourth is excused.** Its messages are then on three other disks, so the group is one of four. All three answers must say so: the excused keeper writes again when three
fellows have saved its return, and just one of those need be honest and among the three. So two deaths over about 12 s apart cost nothing. Giving a keeper up is not taken as an excuse, as
nothing has been copied by then, but it leads to the vote that ends the wait.

**Why nothing can answer and be sure with two just down.** Take two runs. In one, a message was acknowledged by the two and the liar an instant before the two died. In the other it was never sent.
The three that are left say the same in both. Only a fourth proof for each publish would tell them apart, and publishes would then stop with two keepers down.

## Cost

`ledgerpost sim workloads/harborline-NAME.toml --nodes 600`, one run each, against release 4ed7657. The later build had other fixes in it too.

| workload | pages answered, before | after | bytes for each publish, before | after |
|---|---|---|---|---|
| `outages` | 8,522 of 8,522 | 8,300 of 8,522 (97.4%) | 61,510 | 68,215 |
| `churn` | 2,576 of 2,589 (99.5%) | 2,460 of 2,587 (95.1%) | 96,288 | 103,373 |

Both kill a tenth of the nodes at one instant, so nobody is excused. Streams delivered every message in all four runs.

## What four keepers broke, and why

An earlier try had failed four tests, untraced. These failed this time.

| failure | cause | cure |
|---|---|---|
| Late messages took 3.7 s to read instead of 2 | The spare had a mark and had not listed them, so each page asked it whether they had been read. Its word alone could never count. | It is asked only if a second keeper could agree, or the cursor has a digest. |
| A publish took 5.6 s under overload | Its own store's proof grew too old as the other two came, and the next try waited 2 s for a budget. | That try is free, as it was when only one proof had been missing. |
| Pages waited 2 s for each part beside a keeper that lagged and one that was dead | The read without the laggard waited for the dead one. | It gives up after a try and a detour. |

**Tests.** `readers::hiding` and `readers::unsure`, and the trials, which now draw the liar beside all other faults. Tests that read with two of five just down expect the refusal and a whole partial page.
`readers::minorities` has the three tests of cursors from one keeper of three, or two of four, which had been given up when such reads became incomplete.

## What is left

See [a liar beside a lost disk](a-liar-beside-a-lost-disk.md).
