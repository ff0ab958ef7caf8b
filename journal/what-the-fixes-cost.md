# What the fixes since 0.3.0 cost together

Imitated slow machines ran `workloads/harborline.toml`, with 320 nodes on eight cores of an idle EPYC host. The two builds took turns, three runs each.

| build | acknowledged and delivered | publish p99, ms | packets a publish | CPU, s |
|---|---|---|---|---|
| 3d626c98 | all | 165, 168, 174 | 114 to 115 | 312 to 334 |
| with the fixes of read errors, holes and the socket, and most that were reverted | all | 166, 190, **201** | 114 | 318 to 336 |
| 3d626c98, an hour later | all | 160, 169, 192 | 114 to 115 | 317 to 331 |
| 6f4572a5, with the fixes of expiry and retries too | all | 163, 173, 194 | 114 to 115 | 327 to 347 |
| 3d626c98, a third time | all | 146, 158, 183 | 114 to 115 | 311 to 328 |
| 56b47c94 | all | 161, 166, 188 | 115 | 321 to 344 |
| 3d626c98, a fourth time | all | 173, 179, 184 | 115 | 314 to 321 |
| 289ffe54, with the fixes of strangers, blame and new streams | all | 170, 181, 184 | 113 to 114 | 336 to 350 |
| 3d626c98, a fifth time | all | 166, 170, 174 | 114 to 115 | 316 to 321 |
| 6759dec3, with those of overload and slow lines | all | 159, 176, 182 | 113 to 114 | 337 to 357 |
| 3d626c98, a sixth time | all | 149, 164, 177 | 114 | 311 to 330 |
| 355a2746, with those of windows, paces and changes of group | all | 168, 188, 192 | 113 to 114 | 338 to 348 |
| 3d626c98, a seventh time | all | 141, 176, **204** | 113 to 115 | 315 to 343 |
| 6ecd1574, with those of losses on three keepers | all | 165, 171, **202** | 113 to 115 | 322 to 371 |
| 3d626c98, with `--burst` | all | 234, 332, 352 | 103 to 104 | 365 to 376 |
| e663e257, with `--burst` | all, but for one publish | 179, 342, 434 | 102 to 104 | 384 to 403 |
| 3d626c98, with `--burst` again | all | 232, 290, 498 | 102 to 104 | 380 to 395 |
| 54d31b4e, with `--burst` | all | 260, 266, 324 | 102 to 103 | 379 to 398 |
| 3d626c98, with `--burst` a third time | all | 328, 448, 486 | 103 to 104 | 381 to 384 |
| 84b583de, with `--burst` and all fixes | all | 248, 260, 296 | 102 to 103 | 395 to 401 |

The plain runs in bold missed the target of 200 ms. The median CPU was 0.98 times that of 3d626c98 in the first comparison, 1.06 times in the second and 1.01 in the third. Three runs cannot tell that from chance.
In the next four it was 1.07, 1.08, 1.09 and 1.06 times, and the ranges lie apart. In the last it was 1.10 times, and they overlap. That cost is not traced. One burst took e663e257 4 s to recover from, and the others took none.

**Wrong guess:** that the working machine would do. While builds filled the same cores, a run of the socket's fix acknowledged 69%, and 712 deliveries had not come when it ended. That is the known [overload](an-overload-that-feeds-itself.md), as far as we can tell: 3d626c98 was not run under that load.

## What the fixes of 0.3.0 cost

- A node with more than one core sends reads twice on lossy links, for up to 23% more packets.
- A node keeps up to 16 MiB of recent messages to fill gaps, and a resume from within a filled gap repeats its earlier messages.
- After a message for 200 clients or more, the next ones gather for up to 100 ms.
- In a large network, a link can take 8 s or more to return after a long cut.
- A stream's archive takes 12 bytes a message, not 8.
- A new store lists itself once it has copied its share, and at least a second later than before.
- A busy machine merges live messages and acknowledges later, so a lost one can take about 2 s. The link to a slow peer that dies can last 32 s.
- In a busy network, a keeper that holds a live message back is exposed within a minute, not seconds.
- A first cursor from one keeper gives earlier history again, and one from two gives five minutes of it or more: all of it, if either has restarted. A partial page beside three silent keepers can take 4 s.
- An IRC user who was not joined on this node when the named message came gets `LATE_MESSAGES`, and no late messages.
- At 50,000 publishes a second, each takes about 13% more CPU.
- The emulated delay no longer polls, so the bench's CPU figures do not compare with older ones.

## What the fixes of 0.2.0 cost

Pages are also refused while keepers copy what former ones acknowledged apart from them, however slowly three of them give it, if they served together or are of three families. With no store left that was ready, new ones wait for each that has not handed over, or for `give-up`. So do those that missed a handover, for its takers.
A revoked store can add signed messages of any date, and unsigned ones in its own name, within the strangers' allowance. A reader from restored stores gets a topic's whole history again, and a lying keeper can cause that once. One vote, not three, lets a second store on a serial displace the first. A replacement with too little room leaves full keepers unready.
Heavy users are stopped sooner, and some refusals take 8 s where they took 4. An IRC echo takes as long as a delivery, a first `AFTER` can repeat some 15 s of messages or all that a returning store had missed, and `LATEST` takes two reads in turn. `LATE_MESSAGES` can come in vain. An idempotency key takes 12 B more, and among three or four stores a cursor 11 characters.
A node keeps up to 16 MiB of failed publishes in `state.redb`, and a relay's table of streams can grow to twice its size.
It keeps up to 64 MiB for what its streams have given, and sends about 30% more frames, in a simulation of 1,000 nodes, to learn of messages that a keeper holds back. For a day after a start it dials each dead partner every 7 s, and then knocks, at 36 MB a month.
A client's publish can take a round trip longer. A lone guest gets a quarter less. A newcomer on a path with jitter may get only 12 kB a second while others wait. A retry after half an hour takes the room of a new message.
A partial page can take 6 s, not 4, while keepers catch up, or up to 4 s longer over chapters, and `tail` starts 8 s late while two are down. Strangers behind a much-used address cannot have the pool's last quarter.

| | 4ed7657 | 0.2.0 |
|---|---|---|
| pages answered in `harborline-outages.toml`, simulated at 600 nodes | 100% | 97.4% |
| the same in `harborline-churn.toml` | 99.5% | 95.1% |
| `main.toml` for 30 s: publish p50 and p99, ms | 92.5, 98.4 | 92.8, 99.3 |
| its p99 for a delivery and a page, ms | 384, 270 | 378, 278 |
| its CPU, s | 370 | 435 (17% more) |
| its bytes for a publish | 28.9 kB | 30.9 kB (7% more) |

The last four rows are medians of three alternating runs on a 32-core AMD EPYC, with 0.2.0 at commit 1d39ab1. [Performance](../docs/performance.md#relayed-paths) describes the workload.
