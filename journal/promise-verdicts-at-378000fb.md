# Verdicts on the promises, at 378000fb

[The latest](promise-verdicts.md) replace these.

## At commit 378000fb

**No run lost an acknowledged message, gave a page with a hole, made two messages of a retry, or had a cursor or a stream skip one.** The five promises held, and so did upgrades from all three releases.
**Four wrong answers are open:** a false `over_quota`, a join that is acknowledged and then void, IRC times that go back, and `expired` in vain.
The checker wrote none of the code. Each node was its own process, and the seeds were fresh. [Earlier checks](promise-verdicts-at-e737e50f.md) have their own page.

| commit | [runs](#the-runs) | acknowledged | pages | live deliveries |
|---|---|---|---|---|
| five from 972277d8 to 16bf3d85 | 17 | 123,371 | 97,075 | 344,265 |
| **378000fb** | 7 | 42,394 | 30,171 | 121,420 |

The host's load was mostly 60 to 230 on 32 cores, much of it builds at the lowest priority. The recorder never lagged by over 0.5 s.

## The breaches

| promise | state | what happened |
|---|---|---|
| P14, P45 | **open**, and in 04958a8 too | Twelve new, honest relays published 13 messages a second each to three stores, one of which had `request_time = "5ms"`. For some seconds a relay's users heard `over_quota`, "past its hard limit". It had taken 180 of 448,000 units from a store, which showed it as `indebted` and counted no refusal. That came in one of three runs, in two of three on 04958a8, and in none of three on 73d21233. One run without the slow store had none. It is not traced. |
| P81 | **open** | A join by link that races somebody else's removal gets `200`, and is then void: 7 of 37, with the two within 0.3 s and no fault. The joiner gets `403`, and the owner's node agrees. A removal closes the links, and so beats what they admitted meanwhile. |
| P87 | **open** on 16bf3d85 | An IRC client that logs in while its node first reads a room gets old messages as live lines, some a minute out of order. One run on 378000fb did not show it, but nothing has mended it. |
| P26 | **open** on 3d7289ba, and not tried since | The retention was 60 s. Two keepers went back to old disks, and then a reader's node was paused for 42 s. Six of its streams heard `expired` on waking, having missed nothing. |
| P45, P47, P66 | mended by a revert | [Paced starts](#streams-that-waited-behind-stuck-ones) refused streams whose keepers were sound. |
| P20, P45 | mended by e2c797af | After a try under a wrong clock, a keeper was voted out and came back. All 13 such keys stayed refused with "set this node's clock", though every clock was right. Now all 12 work at the second retry after the return. The script asked once before, and now twice, since the first answer says to retry. |
| P87 | mended by 835538cb | An IRC echo came after later messages, in 11 of 220 sends. |
| P46 | once, not traced | Among 50 nodes, 3 of 2,844 calm requests were refused as overloaded, all in the first 2 s of load (7310017). A busy host may be the cause. Two later runs refused none. |

IRC sends to a room also wait one behind another, so an echo took up to 17 s beside a partition.

### Streams that waited behind stuck ones

Three keepers of one group were paused among ten stores. One user subscribed to 3,000 topics, and a bystander to 16 sound ones. The first two rows ran side by side.

| commit | trials | sound topics refused | their median wait | the bystander's |
|---|---|---|---|---|
| 972277d8, before the pacing | 4 | 0 of 4,227 | 0.6 to 1.0 s | 0.3 s |
| 3cf14a91, with it | 4 | 950 of 5,077 | 4.9 to 5.5 s | 4.4 to 5.0 s |
| 378000fb, without it | 2 | 0 of 3,041 | 0.7 to 1.5 s | 0.3 s |

## The promises since the [70 rows](promises.md)

| | promise | verdict | how, on 378000fb unless it says otherwise |
|---|---|---|---|
| P74 | Resumed streams that share a read have no gap. | held | Twelve users resumed or began 3,000 streams amid five faults. There the resumes ended before the second fault struck. On 972277d8 they did not, and waited up to 28 s in a partition. |
| P77, P80 | A room's pages and updates are whole, its rows never move, and nodes end alike. | held | 337 messages, and 1,090 on earlier commits. |
| P78 | A deletion holds within 5 s. A removed member reads nothing that is sent 5 s later. | held | 63 deletions and 15 removals, by HTTP and IRC. No piece came in 340 tries for deleted files, nor in 382 by removed members. Their pages, searches, updates and IRC showed nothing either. |
| P81 | A member's call about an acknowledged message works or gets `503`. | **broken** | Only by the void join. No false `404` came. |
| P84 | A stamped publish is the same message in any frame, on any connection, and across a crash. No two messages share an id. | held | 6,440 messages in 12,480 tries, in shuffled frames, a tenth of them unstamped. 1,575 were retried across a restart of their node. |
| P85 | A try that "was not sent" never appears. | held on 972277d8 | 164 messages, under wrong clocks. |
| P86 | A file comes back unaltered through any member's node, and its retry is the same message. | held | 149 files of up to 200 kB. |
| P87 | Over IRC, a room shows each message once, its history is whole, and times never go back. | the last is **broken** | 1,533 lines and 63 walks of `CHATHISTORY`. |
| P88 | Origins at their floor do not displace a creditor. | held | Twelve relays asked a store for up to twelve times what it can do. Its creditor got all of 4,240 publishes, each within 0.2 s. On 972277d8 a slow disk refused it none either. |

P71 to P73, P75, P76, P79, P82 and P83 were not tried again.

## The 70 rows

*Held* means that no case here broke it. Tests that are expected to fail were not run, so the README's known issues stand beside this table.

| verdict | promises |
|---|---|
| held | P1 to P3, P5 to P11, P17 to P24, P27 to P32, P44, P47, P48, P50, P51, P54, P56, P69 |
| held, but tried only before 378000fb | P4, P15, P25, P39, P40 |
| held in a spot check | P37, P38, P49 |
| broken by a run | P14, P26, P45, P46 |
| not tried | P12, P13, P16, P33 to P36, P41 to P43, P52, P53, P55, P57 to P68 (but for P66 above), P70 |

- **P8:** among 50 nodes, 2,450 ends of links agreed within 2 s of a heal.
- **P9:** a freeloader heard `over_quota` 130 requests after a neighbour first cut it off, and a liar after 41. Their streams ended with it.
- **P15 and P40:** 120 throwaway identities got 1.8% of the work, and a taker 2.5% of the fullest disk.
- **P69:** each of a06651c, 4ed7657 and 04958a8 founded a network, took 20,000 messages and was upgraded under load. With the last two, their backups were then restored. Users and their tokens were not compared.

Nor were these tried: disks with millions of messages, full or damaged ones, twins, files over 200 kB or on slow lines, direct rooms, `#` channels, the web pages, the two clients, and more than one machine.

## Flags that were no breach

| run | flag | cause |
|---|---|---|
| 7310002 | P87 | That commit did not promise it yet. |
| 7310011, 7310016 | P44 | A node that was started on a slow disk had yet to open its port. |
| 7310021 | four of its P26 | That reader was a retention behind. |
| 7310032 | three of its P81 | Those files had been deleted. The other flags are void joins. |

## What this check taught

- The false `over_quota` was in the first run's counts, and no rule flagged it, since that script judged only the creditor. It was followed up an hour late. Judge every honest client in every script.
- The storm of streams raised no flag with paced starts, because refusals are allowed during a fault. Only a script that knew which keepers were sound showed the harm.
- A record was spoiled in twelve ways for the new rules, and each was caught.

## The runs

The options are [as before](promise-verdicts-at-e737e50f.md#the-runs). A `*` stands for `--fill 20000 --hard --volatile`.

| option or fault | means |
|---|---|
| `--batches`, `--files` | P84's frames, and P78, P86 and P87's room. |
| `--same N` | N readers a second ask one node for the same latest page. |
| `slowdisk`, `hangdisk`, `slowpower` | Syncs take up to 1.5 s, or hang for 16 s, or are slow when the power fails. |
| `longpause`, `stutter` | Nodes are paused for 42 s, or run a fifth of the time. |
| `sources`, `origins` | Those that deliver most, or those that take the frames, fail again and again. |
| `void` | Clocks jump at the relays and at one keeper, which then dies. |

| seed | commit | options and faults | acknowledged | flags |
|---|---|---|---|---|
| 7310001 | 972277d8 | `* --stores 7 --chapters 64kB --batches 2 origins slowdisk sources hangdisk slowpower stutter` | 7,993 |  |
| 7310002 | 972277d8 | `* --stores 5 --files 3 --rooms 3 kill2 half allpower` | 3,706 | P87 |
| 7310003 | 972277d8 | `* --stores 10 --cells 4 sources island longpause sources+flap` | 8,063 |  |
| 7310004 | 972277d8 | `* --stores 7 --batches 1 --set store.vote_out_after = "15s" void void void wild void` | 8,606 |  |
| 7310005 | 972277d8 | `--relays 3 --rate 40 --stores 7 --cells 2 --cheats freeloader,liar,non_signer calm oneway pause2 quietheal allkill` | 8,357 |  |
| 7310006 | 972277d8 | `--fill 20000 --hard --stores 7 --batches 1 --old a06651c kill2 upgrade wipe2 join allpower` | 4,820 |  |
| 7310011 | 73805506 | `* --stores 7 --chapters 64kB --batches 4 origins origins+slowdisk blackouts origins+flap joinXwipe slowpower origins+pause3` | 13,572 | P44 |
| 7310012 | 73805506 | `* --stores 6 --files 3 --rooms 3 calm pause3 half slowpower wipeall hangdisk` | 6,139 | P87 |
| 7310013 | 73805506 | `* --stores 7 --batches 2 --chapters 64kB --old 4ed7657 kill2 upgraderough origins leave` | 6,765 |  |
| 7310014 | 73805506 | `* --stores 8 --cells 2 --batches 1 mesh mesh+wipe2 mesh+join oneway mesh+leave` | 10,411 |  |
| 7310016 | 3cf14a91 | `* --stores 8 --cells 4 --same 40 --chapters 64kB calm sources+slowdisk stutter pause3 sources+wipe2 hangdisk+sources` | 8,584 | P44 |
| 7310017 | 3cf14a91 | `--stores 30 --relays 20 --founders 3 --crowd 20 --poll 2 longhalf allpower crowdkill crowdpause quietheal` | 6,126 | P46 |
| 7310018 | 3d7289ba | `* --stores 7 --batches 2 --chapters 64kB --old 04958a8 slowdisk upgraderough origins joinXpause` | 7,578 |  |
| 7310019 | 3d7289ba | `* --stores 8 --cells 4 --batches 1 --same 15 --files 2 --chapters 64kB chaos` | 7,547 | P87 |
| 7310020 | 3d7289ba | `--stores 30 --relays 20 --founders 3 --crowd 20 --poll 2 crowdcut` | 3,039 |  |
| 7310021 | 3d7289ba | `--bytes 600 --retention 60 --stores 7 --cells 2 --chapters 64kB calm sources old2 longpause wipe2 idle` | 7,893 | P26 |
| 7310022 | 16bf3d85 | `* --stores 6 --files 3 --rooms 3 pause3 half slowpower wipeall` | 4,172 | P81, P87 |
| 7310031 | 378000fb | `* --stores 7 --chapters 64kB --batches 3 origins blackouts origins+flap slowdisk slowpower joinXwipe` | 9,855 |  |
| 7310032 | 378000fb | `* --stores 8 --cells 4 --batches 1 --same 15 --files 2 --rooms 2 --chapters 64kB chaos` | 7,899 | P81 |
| 7310033 | 378000fb | `* --stores 9 --cells 4 --cheats freeloader,liar sources stutter longpause hangdisk mesh` | 7,422 |  |
| 7310034 | 378000fb | `--fill 20000 --hard --stores 7 --batches 1 --old a06651c upgrade wipe2 join allpower` | 4,095 |  |
| 7310035 | 378000fb | `* --stores 7 --batches 1 --chapters 64kB --old 4ed7657 upgraderough leave` | 4,287 |  |
| 7310036 | 378000fb | `* --stores 7 --batches 1 --chapters 64kB --old 04958a8 upgraderough origins` | 4,680 |  |
| 7310037 | 378000fb | `--stores 30 --relays 20 --founders 3 --crowd 20 --poll 2 half allpower crowdkill` | 4,156 |  |
