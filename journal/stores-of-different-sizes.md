# Stores of different sizes

**Problem.** A store had one place on the ring, so it got the same share whatever its disk. The small ones filled, and publishes were refused while the large ones stood empty.

| option | reasoning |
|---|---|
| choose the one place by size | A store is home to the three spans before it, which it shares with its neighbours. One large store among small ones cannot get more without giving them more. |
| order a group's five keepers by free room | No view changes, but a store gains at most 5/3, and homes that move must copy their spans. |
| a place for each 20 GB of the signed offer | An offer is only a claim, and three operators who each claim a petabyte would keep nearly every topic. |
| **a place for each serial that the store uses up** | Invitations already bound serials, so it gives no power that running more stores would not. |

**How.** The places are a list in the store's offer, so listings, first places and their views are those of release 0.1.0. To a group, a new place is a store that joins, and the replica needed only to count
departures by place. The list only grows: a place that could be dropped would bring an old view back, and would need a tombstone and a generation. So a store that shrinks stays overloaded.

A store is linked to every node of each cell that it keeps topics in, 625 at the full size. So its places stay within about five cells. A narrower reach, of eight stores for each place, was tried first and
left whole regions uneven (67% against 74% at the time, for 600 stores of the second mix below, without trims).

**Modelled.** How full the network is when some group first lacks three keepers below 90%, under even traffic and without chapters. Here the stores took their places in turn. `cargo run --release -p ledgerpost-membership --example figures sizes` has 30 stores do so by gossip, so its figures differ. It leaves out the 600: any new place makes each store wait again, and in its 400 s those of mixed sizes reached only 864 places and 31% to 39%. One seed:

| sizes | stores | one place | by size | and three trims |
|---|---|---|---|---|
| equal | 30, 600 | 70%, 72% | the same | 84%, 80% |
| 10, 10, 10, 15, 40, 100 | 30, 600 | 24%, 24% | 78%, 70% | 88%, 81% |
| 10 to 40 | 30, 600 | 45%, 40% | 76%, 70% | 85%, 82% |
| nine of 20, one of 5, one of 200 | 30, 600 | 34%, 13% | 77%, 49% | 86%, **77%** |

Places by size were not enough, and even equal stores missed 80%. A *trim* is a further place that any store may take where it relieves one that fills faster. Half of the candidates lie beside its own place, where they add
only part of a share; without those, 600 equal stores reached 76%. Trims wait until a disk is a fifth full, so a young network pays nothing. At a sixteenth, takers' data was copied about and passed their quarter of a disk.

**Real processes.** 20 stores (14 of 20 MB, 2 of 40 and 4 of 80) were founded by release 0.1.0 and given 1,500 topics, then upgraded and filled with 20 kB messages, one a topic. One run each:

| invitations | first refusal | stores of 20 MB | of 80 MB |
|---|---|---|---|
| for one node, so one place each | at 51% | 73 to 95% | 19 to 28% |
| the default, for eight | **at 88%** | 76 to 97% | 84 to 92% |

Every old message was read through a random node six times while places were taken, and again at the end, with no hole and no refusal.

**Wrong at first.**

- A store that comes late matches the median store's bytes for each place. Trims lowered that median, so all outbid each other up to the cap, and 15 of 48 honest stores were [barred](restless-stores.md) for it.
- Five stores of 300 kB among 25 of 20 GB made all the others take eight places, to no use. The tiniest are now ignored. Members who claim a tenth of the stores at 1/32 of the median can still cause that.

**The price** is that of a join, for each place. Of 1,500 fault seeds, a quarter with mixed sizes, two failed, both just after a new place. In one, two homes were catching up and missed a write that the third then lied about.
In the other a store was destroyed within a second of two regroupings, beside an old disk and a restart, and had to be given up.

## The finer rules

A store wants as many places as it is times larger than a small store: the third smallest, or the one at the lowest tenth, not counting those under 1/32 of the median. It may take three more once it is a fifth full.
