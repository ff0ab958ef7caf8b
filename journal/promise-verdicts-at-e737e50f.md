# Earlier verdicts on the promises

[The latest](promise-verdicts.md) replace these.

## At commit e737e50f

**No run lost an acknowledged message, gave a page with a hole, or had a cursor or a stream skip one in silence.** P6 and P44, which the last check found broken, held.
**One wrong answer is open:** a room's `edit` or `react` can get `404` for a message that exists (P81). One leave among four million messages refused pages (P79).
The checker wrote none of the code. Each node was its own process, and the seeds were fresh.

| commit | [runs](#the-runs) | acknowledged | pages | live deliveries | faults inside a change of group |
|---|---|---|---|---|---|
| b8fe588b | 21 | 187,025 | 180,008 | 475,011 | 36 |
| 65c16864 | 19 | 181,574 | 160,493 | 449,629 | 28 |
| **e737e50f** | 10 | 70,579 | 60,027 | 179,101 | 8 |

They began with 3 to 14 stores. All but six first filled those with further messages, since a change is not rehearsed among empty stores. Seven runs had two or four million.
Each page of those is known exactly and was compared, and at the end each was on three disks.

| also ran | result |
|---|---|
| 24 restores of a backup that predates a revocation, on 65c16864 | No token worked again. The node was stopped, marked, rebooted or killed, before the backup and before the restore. |
| ten faults on a silent network of 20 nodes, on 65c16864 | Each quiet topic's message came within 3.3 s of the fault's end. |
| 20 ways to spoil a record | The checker caught each. The rules for P77 to P83 were not tested that way. |

## The promises since the [70 rows](promises.md)

| | promise | verdict | how |
|---|---|---|---|
| P71 | A restore revives no revoked token. | held | See above. |
| P72 | An old cursor that missed nothing does not hear `expired`. | not tried | It was broken at 659128ea, and the README still lists it. |
| P73 | A stream keeps a sender's order across chapters. | not tried | |
| P74 | Resumed streams that share a read have no gap. | held for single readers | Those that resumed in fours were only timed. |
| P75 | IRC's `AFTER` gives all that a user missed, or warns. | not tried | |
| P76 | From 0.3.0 on, nodes upgrade one at a time. | not tried | It takes a next release. |
| P77 | A room's pages have all that was acknowledged 5 s ago, `updates` misses nothing, a retry has the same id and time, and nodes end with the same messages. | held | 3,175 messages in four runs, two on e737e50f. |
| P78 | A deletion holds within 5 s. A removed member reads nothing that is sent 5 s later. | the first held | 364 deletions were asked for. Removals were not tried. |
| P79 | A join, a leave, further places or a vote refuses nothing. | **broken once**, on 65c16864 | Of 30 changes with no other fault, 29 refused nothing. On e737e50f seven refused none of 16,851 requests. Full stores are not counted. |
| P80 | A room's rows never move, `updates` gives each once unless `rebuilt`, edits and reactions show everywhere, and search finds a message. | held | The runs of P77. Unread counts and mentions were not tried. |
| P81 | A member's call about an acknowledged message works or gets `503`. | **broken** | See the breaches. |
| P82 | No mix of stops, markers, reboots and backups makes an old folder answer as a current one. | held | Folders were swapped or overwritten in place, some marked after the restore, some beside a partition. Keys also ran elsewhere meanwhile. `mark-stopped` refuses a running store. |
| P83 | A store with no `address` follows a change within a minute. | held in a spot check | Three changes of port on loopback took 5.3 to 5.4 s. Routers and names were not tried. |

## The breaches

| promise | what happened |
|---|---|
| P81, open | While its node is cut off, or reads its rooms again after a lost disk or a power cut, an `edit` or a `react` gets `404`, "that room shows no such message". A retry works. On e737e50f that came 14 times in two runs, and in 6 of a script's 10 cases. On b8fe588b members also got `403`, and a `delete` either code. Those did not come again. |
| P79, cause not proved | In 6140042 on 65c16864 a leave refused 71 pages over 20 s, each after 8 s. See below. |
| P26, open as far as is known | A live stream that had missed nothing heard `expired` in calm times. Its topic had been quiet for 30 to 50 s, a minute or so after two keepers were refilled, with a retention of 60 s. It came once in each of two runs on b8fe588b, and not in a shorter one on e737e50f. |
| P45 and P54, on 65c16864 | In 6140034 the stores were full, so a leave rightly waited. But neither status nor health said why, and 17 publishes were refused with "check its links". |
| P46, mended | After a partition inside a change, a keeper refused reads for 30 to 60 s while it copied from a late store, in 6140004 and 6140021. That did not come in 11 such partitions on 65c16864, which has 37ede944. |
| P46, as before | Stores are unready for moments while others take more places (6140033). No request was refused in those calm times. |
| P48, as before | A page's p99 was 2.2 s with chapters of 2 MB (6140026). |

### A leave among four million messages

Six stores held them, with no delay on the links. Each row is one run, on its own ring.

| seed | commit | cores | stamped late | the leave took | refused | slowest answer |
|---|---|---|---|---|---|---|
| 6140036 | 65c16864 | 3, beside builds | 40% | no switch in 140 s, by when two stores had been started | none | 0.3 s |
| 6140042 | 65c16864 | 3, beside builds | 40% | 88 s | **71 pages** | 8.0 s |
| 6140042 | e737e50f | 8 | 40% | 22 s | none | 0.3 s |
| 6140055 | e737e50f | 3 | 40% | 61 s | none | 3.0 s |
| 6140056 | e737e50f | 3 | none | 36 s | none | 0.5 s |

In the slow runs, the two keepers that had nothing to copy showed backlogs of up to 0.9 million again and again. In 6140042 they took 21 s to catch up after the switch.
The likely cause is the late stamps. A pass compares the times of sending that were appended to, and here those fell among four million messages sent within two minutes.
The last two rows fit that, but do not prove it. The guarantees ask for spare CPU, and nothing shows that e737e50f would do better without it.

## The 70 rows

*Held* means that no case here broke it. Tests that are expected to fail were not run, so the README's known issues stand beside this table.

| verdict | promises |
|---|---|
| held | P1 to P8, P14, P17 to P19, P21 to P25, P27 to P32, P44, P50, P51, P54 (but for the silent wait), P55, P56, and P69 from 04958a8 only |
| held in a spot check | P34, P52, P53, P57, P65 |
| broken by a run | P26, P45, P46, P48 |
| not tried | P9 to P13, P15, P16, P20, P33, P35 to P43, P47, P49, P58 to P64, P66 to P68, P70 |

- **P6:** 1,182 checkpoints came back to lost disks, each within 2.3 s. Some of those stores had been heard by nobody in their last seconds.
- **P44:** the slowest answer to a resumed stream took 9.6 s, and on e737e50f 8.6 s.
- **P69:** three upgrades, after stops, crashes and power cuts. In two, backups of the old release were then restored.
- A store that was stopped and started beside two dead ones was healthy after 4.2 s, where the manual says that it serves within a second. That is one trial, and was not traced.

Nor were IRC, the web pages, the two clients, overload or the data of the first two releases tried. Sleeping machines had only pauses, and slow ones only shared cores.
Wrong clocks, twins, cheats, and full and damaged disks were tried before e737e50f only.

## Flags that were no breach

| run | flag | cause |
|---|---|---|
| 6140009, 6140010 | P54 | The script asked for the leave before the restarted store listened. |
| 6140013 | P44, P50 | The script's copy of a store listened on another port than it was asked at. |
| 6140016 | P50 | Two of four stores were down, which the manual says is too many. |
| 6140016, 6140018 | P44 | A port opened over a second after its process was started, on shared cores. |
| 6140025, 6140033 | P54 | Another fault restarted the leaver, which calls a leave off. In 6140033 a join amid faults also took 39 s. |
| 6140034 | P1, P46, P48, P79 | The stores filled up. Full stores free what they have handed over, and every message was on three disks. |
| 6140036 | P46 | Refilling two disks took 38 s. |
| 6140037 | P2, P6, P8 | A fault started a store again that had left, and the checker no longer looked at it. Each flag names that store. 6140040 repeats the run without that fault. |
| 6140038 | P44 | The script ended in an error, when one fault woke a store that another had stopped. 6140041 repeats it with the two in turn. |

The one run on 04958a8 had a cursor skip 15 expired messages without saying so (P25). It was not traced, and the same seed on b8fe588b did not.

## What earlier checks taught

| commit | result |
|---|---|
| 659128ea and the four before | 58 runs acknowledged 567,091 messages, and lost or skipped none. Resumed streams waited up to 20 s (P44), a checkpoint was lost with a disk (P6), and old cursors heard `expired` in vain (P72). IRC, users, keys, credit and throwaway identities held, and P73 did in calm times without loss. |
| 1d39ab1 | 48 runs acknowledged 530,271 messages, and lost or skipped none. 36 promises held, 30 were broken and 4 not tried. That count includes tests that are expected to fail, so it cannot be compared with today's. |
| 432dab7 | 41 runs lost or skipped none, but the judge had written some of the code. |

- Random faults under load seldom find a wrong answer. Scripts for one sequence did: joins through a relay that was cut off, and a stream from the cursor of an empty page.
- Saturated cores break the limits on time, and say nothing about them. Look at the recorder's own lag first.
- Count each `4xx` that a correct client gets, and time each return to health. P81 and the mended P46 first showed in runs that raised no flag.

## The runs

Unless a row says otherwise, a run has two relays and 20 publishes a second on 40 topics, and links have 40 ms round trips and 2% loss. Keys are random, so a seed repeats the faults but not the ring.

| option or fault | means |
|---|---|
| `--fill N` | N messages of 40 bytes are published first. |
| `--hard`, `--punctual` | 40% of the publishes are stamped up to seven minutes late, and 40% sent again after their acknowledgement. Without it 4% are late, and with the second none. |
| `--volatile` | A power cut takes what was not synced. |
| `joinXwipe` and the like | The second strikes two keepers or the changing store in the middle of the first. |
| `restore2`, `allmixed`, `elsewhere` | P82's cases. |
| `signlose` | A store is cut off, mostly in one direction, and loses its disk. |

| seed | commit | options and faults | acknowledged | flags |
|---|---|---|---|---|
| 6140001 | b8fe588b | `--fill 8000 --stores 6 --volatile restore2 stopbeside2 restorecut allreboot markrunning restore2 allmixed signlose` | 8,731 |  |
| 6140002 | b8fe588b | `--fill 8000 --stores 4 restore1 restore2 allmixed restorecut kill1 restore2 allreboot restore2` | 6,276 |  |
| 6140003 | b8fe588b | `--fill 20000 --stores 6 join leave joinbig leave swap settle` | 4,887 |  |
| 6140004 | b8fe588b | `--fill 20000 --stores 7 --volatile --chapters 64kB joinXkill leaveXwipe joinXcut leaveXold bigXpower leaveXcut joinXwipe` | 9,113 |  |
| 6140005 | b8fe588b | `--fill 20000 --stores 8 --set store.vote_out_after = "15s" vote settle join settle vote voteback voteback` | 7,977 |  |
| 6140006 | b8fe588b | `--fill 20000 --stores 5 --volatile --rooms 4 kill2 wipeall allpower pause3 half restore2 join allmixed` | 5,945 |  |
| 6140007 | b8fe588b | `--fill 20000 --stores 7 --volatile --chapters 64kB --old 04958a8 kill2 join upgrade settle join leave restore2 allpower wipe2` | 6,210 |  |
| 6140008 | b8fe588b | `--fill 20000 --stores 8 --cells 4 --chapters 64kB --volatile chaos+joins` | 6,604 |  |
| 6140009 | b8fe588b | `--fill 20000 --stores 4 --volatile joinXhalt leaveXhalt joinXold leaveXpause joinXpower leaveXpower` | 10,754 | P54 |
| 6140010 | b8fe588b | `--fill 20000 --stores 3 restore1 join leave joinXwipe leaveXwipe joinXcut leaveXcut allmixed` | 10,687 | P54 |
| 6140011 | b8fe588b | `--fill 2000000 --links cuts --stores 6 --set ledger.allowances=false join leave settle joinXkill leaveXwipe restore2 joinXcut` | 12,028 |  |
| 6140012 | b8fe588b | `--fill 20000 --hard --stores 6 --chapters 64kB join wipe2 leavepower swap wipe2 turnover allkill` | 6,795 |  |
| 6140013 | b8fe588b | `--fill 20000 --hard --stores 7 --volatile readdress elsewhere joinXfull leaveXdamage leaveXfull joinXdamage elsewhere twin` | 12,392 | P44, P50 |
| 6140014 | b8fe588b | `--rate 30 --bytes 600 --retention 60 --stores 7 --chapters 64kB calm calm join leave joinXwipe leaveXold allreboot restore2` | 9,190 | P26 |
| 6140015 | b8fe588b | `--fill 20000 --hard --stores 5 --cells 2 --volatile leaveXhalt joinXhalt leaveXkill bigXcut leaveXwipe bigXold leaveXold` | 7,738 |  |
| 6140016 | b8fe588b | `--fill 20000 --hard --stores 4 elsewhere restore2 elsewhere readdress stopbeside2 elsewhere allmixed signlose` | 9,504 | P44, P50 |
| 6140017 | b8fe588b | `--fill 20000 --hard --stores 7 --chapters 64kB --volatile --set store.vote_out_after = "15s" longhalf+join leaveXcut+kill1 voteback+join ahead:leave behind:joinXold` | 9,132 |  |
| 6140018 | 04958a8 | `--bytes 600 --retention 60 --stores 7 --chapters 64kB calm old2 wipe2 idle old2 idle calm` | 7,673 | P25 |
| 6140018 | b8fe588b | `--bytes 600 --retention 60 --stores 7 --chapters 64kB calm old2 wipe2 idle old2 idle calm` | 7,755 | P26, P44 |
| 6140019 | b8fe588b | `--hard --chapters 64kB --stores 8 --cells 4 --rate 30 chaos half pause3` | 11,168 |  |
| 6140020 | b8fe588b | `--relays 3 --chapters 200kB --cells 4 --cheats freeloader,liar --fill 20000 island oneway join quietheal burst+leave` | 13,683 |  |
| 6140021 | b8fe588b | `--fill 20000 --hard --stores 6 --volatile --rooms 4 chaos allpower_lose2 leaveXcut` | 10,456 | P81 |
| 6140023 | 65c16864 | `--fill 20000 --hard --stores 9 --cells 4 --chapters 64kB island mesh flap kill2 pause3 oneway leaveXcut cutwipe` | 11,678 |  |
| 6140024 | 65c16864 | `--fill 20000 --hard --stores 7 --volatile blackouts wipepower allpower_lose2 pause3 cutwipe signlose restorecut` | 8,801 |  |
| 6140025 | 65c16864 | `--fill 20000 --hard --stores 14 --relays 4 --poll 1 --chapters 64kB arcpower join leave joinXold+leaveXkill swap+kill1 grow shrink` | 10,318 | P54 |
| 6140026 | 65c16864 | `--chapters 2MB --stores 8 --rate 12 --bytes 15000 --topics 30 --gap 5 calm join leave settle kill2 restore2` | 5,015 | P48 |
| 6140027 | 65c16864 | `--fill 20000 --hard --stores 6 --volatile leaveXcut joinXcut leaveXcut joinXcut leaveXcut` | 8,340 |  |
| 6140028 | 65c16864 | `--fill 20000 --hard --stores 7 joinXcut leaveXcut joinXpause leaveXcut joinXcut leaveXpause` | 7,862 |  |
| 6140030 | 65c16864 | `--rate 30 --fill 20000 --hard --stores 6 --volatile --into 20 --set store.repair_rate = "256KiB/s" joinXold leaveXwipe allkill joinXhalt leaveXold allkill leaveXpower` | 9,116 |  |
| 6140031 | 65c16864 | `--rate 30 --fill 20000 --hard --stores 7 --volatile --chapters 64kB --old 04958a8 leave upgraderough leaveXold joinXwipe allmixed` | 6,654 |  |
| 6140032 | 65c16864 | `--rate 30 --fill 20000 --hard --stores 6 --chapters 64kB --into 20 --set store.repair_rate = "256KiB/s" leave join settle bigXwipe leaveXcut allkill leaveXdamage` | 9,527 |  |
| 6140033 | 65c16864 | `--relays 3 --rate 100 --topics 60 --fill 20000 --hard --volatile --chapters 100kB --stores 7 --sizes 100GB,20GB,60GB turnover+chaos` | 27,984 | P46, P54 |
| 6140034 | 65c16864 | `--stores 8 --relays 1 --rate 30 --sizes 40MB,40MB,40MB,40MB,40MB,40MB,40MB,40MB --bytes 6000 --set ledger.allowances = false calm calm calm leave join calm leave` | 8,417 | P1, P46, P48, P54, P79 |
| 6140035 | 65c16864 | `--fill 20000 --hard --stores 6 --volatile deadjoinstop deadleavepower deadstop calloff comeback giveup revoke` | 9,462 |  |
| 6140036 | 65c16864 | `--hard --fill 4000000 --links cuts --stores 6 --set ledger.allowances=false --into 10 leave join settle joinXold leaveXhalt wipe2 allmixed` | 15,364 | P46, P54 |
| 6140037 | 65c16864 | `--fill 20000 --hard --stores 7 --volatile --chapters 64kB behind_power ahead:restore2 wild minutes+leave driftbehind+joinXkill` | 6,584 | P2, P6, P8 |
| 6140038 | 65c16864 | `--fill 20000 --hard --stores 5 --cells 2 --volatile twin elsewhere twin+join restorecut+pause2 signlose` | 6,053 | P44 |
| 6140039 | 65c16864 | `--fill 20000 --hard --stores 3 --volatile allmixed restore1 restore2 oldstopped allreboot elsewhere allmixed restorecut` | 6,821 |  |
| 6140040 | 65c16864 | `--fill 20000 --hard --stores 7 --volatile --chapters 64kB behind_power ahead:restore2 wild manyminutes+leave driftbehind+joinXkill` | 6,564 |  |
| 6140041 | 65c16864 | `--fill 20000 --hard --stores 5 --cells 2 --volatile twin elsewhere twin+join restorecut pause2 signlose` | 10,725 |  |
| 6140042 | 65c16864 | `--hard --fill 4000000 --links cuts --stores 6 --set ledger.allowances=false leave` | 6,289 | P79 |
| 6140042 | e737e50f | `--hard --fill 4000000 --links cuts --stores 6 --set ledger.allowances=false leave` | 3,306 |  |
| 6140051 | e737e50f | `--rate 30 --fill 20000 --hard --stores 7 --volatile --chapters 64kB --rooms 4 join leave joinXwipe leaveXcut leaveXold bigXpower wipeall` | 8,650 | P81 |
| 6140052 | e737e50f | `--rate 30 --fill 20000 --hard --stores 7 --volatile --chapters 64kB --old 04958a8 upgraderough restore2 restorecut allmixed signlose allpower_lose2` | 10,979 |  |
| 6140053 | e737e50f | `--rate 30 --fill 20000 --hard --stores 8 --cells 4 --volatile --chapters 64kB --rooms 4 chaos+joins` | 7,403 | P81 |
| 6140055 | e737e50f | `--fill 4000000 --links cuts --stores 6 --set ledger.allowances=false --hard leave` | 5,000 |  |
| 6140056 | e737e50f | `--fill 4000000 --links cuts --stores 6 --set ledger.allowances=false --punctual leave` | 4,254 |  |
| 6140057 | e737e50f | `--fill 2000000 --hard --stores 6 --set ledger.allowances=false --set store.vote_out_after = "30s" join settle vote joinXold leaveXwipe restore2` | 9,135 |  |
| 6140058 | e737e50f | `--bytes 600 --retention 60 --stores 7 --chapters 64kB calm old2 wipe2 idle` | 5,220 |  |
| 6140059 | e737e50f | `--rate 30 --fill 20000 --hard --stores 9 --cells 4 --chapters 64kB island pause3 mesh kill2 readdress` | 9,416 |  |
| 6140060 | e737e50f | `--rate 30 --fill 20000 --hard --volatile --stores 4 restore2 allmixed elsewhere joinXhalt leaveXold` | 7,216 |  |
