# Verdicts on the promises

## At commit 659128ea

**No run lost an acknowledged message, gave a page with a hole, or had a cursor or a stream skip one in silence. One breach is new since 04958a8:** while keepers are out of reach, a resumed stream can wait over 10 s for its answer (P44).
The checker wrote none of the code. Each node was its own process, and the seeds were fresh.

| commit | [runs under load and faults](#the-runs) | acknowledged | pages | live deliveries |
|---|---|---|---|---|
| bcc6e0c9, eed15ca8 and 340ea0de | 20 | 176,829 | 120,820 | 439,155 |
| f9a03986 | 16 | 187,298 | 93,737 | 442,618 |
| **659128ea** | 22, of 14 set-ups | 202,964 | 120,427 | 462,372 |
| 04958a8, to compare | 6 | 48,693 | 27,644 | 112,817 |

The 58 runs on the new commits had 3 to 30 stores, 1,196,681 requests, 138,500 publishes that were sent again, and 18,114 checkpoints.

| also ran | result |
|---|---|
| 69 cases of mended bugs, on bcc6e0c9 to f9a03986 | 68 passed. `resume_storm.py` failed on three shared cores, where 26% of a bystander's publishes were refused. On a later commit and 11 free cores it passed, with none refused. |
| five scripts of open bugs and limits, on f9a03986 | All still fail: `clean_restart_beside_two_dead`, `clean_stop_waits`, `fenced_store_returns`, `serving_relay_is_not_ready` and `slow_chapter_pages`. |
| users, keys, credit, throwaway identities, and quiet topics | Held, on 340ea0de or f9a03986. A creditor had all 1,900 publishes served beside floods, and throwaway identities got 1.8%. |
| 22 ways to spoil a record | The checker caught each. |

## New promises

These follow the [70 rows](promises.md). All but P76 were tried on 659128ea too.

| | promise | verdict | how |
|---|---|---|---|
| P71 | A restore revives no revoked token. | held | 55 restores: copied, overwritten in place, or without the data folder, and beside partitions, lost disks and power cuts. 30 also tried a device's token. |
| P72 | An old cursor that missed nothing does not hear `expired`. | **broken**, within the manual's limits | See the flags. |
| P73 | A stream keeps a sender's order across chapters. | held in calm times without loss | With faults and 2% loss, 226 of 465,179 deliveries were swapped, 4 of them in calm times. On 04958a8 it was 337 of 41,448, and 41. Runs with an upgrade are not counted. |
| P74 | Resumed streams that share a read or a stream have no gap. | held | 18,949 readers resumed in fours from one cursor, hung up, and paged on from where they were. |
| P75 | IRC's `AFTER` gives all that a user missed, or warns. | held | In three runs users were owed 35,138 messages. They missed 74, each with `LATE_MESSAGES`. They also got 41,355 repeats, some through their own retries. |
| P76 | From 0.3.0 on, nodes upgrade one at a time. | not tried | It takes a build of a next release. |
| P77 | A room's pages have all that was acknowledged 5 s ago, `updates` misses nothing, a retry is the same message, and nodes end with the same members and messages. | held | 8,912 messages in six runs with kills, pauses, partitions, power cuts, and empty and old disks. Two had a retention of 60 s. But see `sent_at` below. |
| P78 | A deletion holds within 5 s, and a removed member reads nothing that is sent 5 s later. | held | 319 deletions and 24 removals, on stock nodes. Rival moderators and secrecy were not tried. |

## The flags

| flag | judgement |
|---|---|
| P44: resumed streams were answered after over 10 s, in 30 of 58 runs. | **New, and broken.** At first readers of one cursor were answered one after another: most of 60 still waited after 15 s, where 04958a8 took 1.4 s. That is mended (2.7 s). On 659128ea with cores to spare, 21 resumes in four of eight runs still took 10 to 15 s, and on saturated cores up to 20 s. Seed 5810005 gives 15.2 s, and 8.4 s on 04958a8. By reading, a shared read that comes back incomplete is dropped, and each reader then waits for its own. |
| P72: `expired` in vain. | All 334 answers said it if the cursor was taken 1 s after the topic's last message. If it was taken 18 s after, 601 of 874 did, in runs that replace or refill keepers. In 5810018 none did, through calm times and a crash of all, until two disks were wiped. The opposite mistake never came: all 7,415 answers that lacked an expired message said so. |
| P6, once, in 5810022 on f9a03986. | **Broken by the letter.** A store first showed a checkpoint 0.1 s after it was cut off, and went back to an old disk 3 s later. Its neighbour never showed that checkpoint, so the last signature seems not to have reached it. The store got the one before, and lost 98 units of its own work. |
| A room's retried `send` answers with another `sent_at`. | A small wrong answer, 3 to 11 times a run. The id is the same, and history keeps the earliest time. |
| P48: a page's p99 was 2.74 s with chapters of 2 MB. | Broken, as before. |
| P46 in 5810022. | As before, and on 04958a8 too: stores are unready for moments while large ones take their places. |
| P26 in 5810013. | Judged no breach. The rule takes a notice 10 s after the request for one in mid-stream, and resumes now take that long. |
| P44 and P48 for other requests, and ports that opened late. | Judged to be for lack of CPU. The first 14 runs on 659128ea shared 11 cores with nine other networks, and their recorders lagged by 1 to 5 s. 04958a8 had the same flags beside them. Eight were run again with cores to spare. One such flag stayed, and was not traced: a WebSocket failed after 8 s in the middle of an upgrade. |

## The 70 rows

*Held* means that no case here broke it. Tests that are expected to fail were not run, so the README's known issues stand beside this table.

| verdict | promises |
|---|---|
| held | P1 to P5, P7 to P9, P11, P14, P15, P17 to P19, P21 to P32, P51, P54 to P56, and P64 to P69 (P68 for IRC only, and P69 from 04958a8 only) |
| held in a spot check | P34, P41, P45, P53, P57, P61, P70 |
| broken by a run | P6, P44, P46, P48 |
| broken by a script, as before | P47, P50, P52, P58 |
| not tried | P10, P12, P13, P16, P20, P33, P35 to P40, P42, P43, P49, P59, P60, P62, P63 |

Nor were disks with millions of messages tried, nor the web pages, the two clients or the data of earlier releases. Sleeping machines had only pauses and `woken_keepers_backdate.py`, and slow ones only saturated cores.

## The checker's own mistakes

- Three first runs of rooms flagged 106 pages with holes. The check had placed each message by the `sent_at` of a retry's answer. It now owes a page what was first sent after the page's oldest message, and the same seeds flag none. Two runs before those ended in an error of the script.
- Five first rollbacks kept the node's files by hard links, which did not undo the revocation. They are not counted.
- The first check of P72 did not note how soon a cursor was taken. It flagged 5 of 6 answers in 5810002, and 13 of 13 on 04958a8.
- Starting all runs on the last commit at once spoilt their timing. Both passes are listed.

## What earlier checks taught

| commit | result |
|---|---|
| 1d39ab1 | 48 runs acknowledged 530,271 messages, and lost or skipped none. 36 promises held, 30 were broken and 4 not tried. That count includes tests that are expected to fail, so it cannot be compared with today's. |
| 432dab7 | 41 runs lost or skipped none, but the judge had written some of the code. On a busy machine `tools/check` saw 1.8% of a creditor's publishes refused, and adversaries get 5.7%. It was not run here. |

- Random faults under load seldom find a wrong answer. Scripts for one sequence did: joins through a relay that was cut off, and a stream from the cursor of an empty page.
- Saturated cores break the limits on time, and say nothing about them. Look at the recorder's own lag first.
- Full stores free what they have handed over, so P1's named copy can be gone while three disks hold the message.

## The runs

Unless `--links` says otherwise, links have 40 ms round trips and 2% loss. With `--hard`, 40% of the publishes are stamped up to seven minutes late, and 40% are sent again after their acknowledgement.
Keys are random, so a seed repeats the faults but not the ring. The last column has each run's commit, its acknowledged messages and its flags. *Again* marks the second pass, with cores to spare.

| seed | options and faults | runs |
|---|---|---|
| 5810001 | `--hard --retention 60 --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 kill2 half wipe2 leave` | 04958a8: 5,832 (P72) |
| 5810002 | `--hard --retention 60 --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 kill2 half wipe2 leave` | bcc6e0c9: 5,651 (P72) |
| 5810003 | `--hard --volatile --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 blackouts wipepower allpower_lose2 pause3 cutwipe` | bcc6e0c9: 8,203 (P44); 659128ea: 7,702 (P44); again: 8,223 (P44) |
| 5810004 | `--hard --old 04958a8 --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 kill2 upgrade wipe2 cut allpower` | bcc6e0c9: 6,594 (P44) |
| 5810005 | `--hard --chapters 64kB --stores 8 --cells 4 --relays 2 --rate 30 --topics 40 --gap 4 chaos` | bcc6e0c9: 7,445 (P44); 04958a8: 7,558; 340ea0de: 7,519 (P44); 659128ea: 7,136 (P44, P48); again: 7,709 (P44) |
| 5810006 | `--hard --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 behind_power ahead wild minutes behind:wipe2` | bcc6e0c9: 8,579 |
| 5810007 | `--links cuts --chapters 32kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 calm island old2 join oneway` | bcc6e0c9: 10,549 |
| 5810008 | `--hard --stores 5 --cells 2 --relays 2 --rate 30 --topics 40 --gap 4 chaos twin` | bcc6e0c9: 10,017 (P44); 340ea0de: 9,555 (P44); 659128ea: 8,171 (P44) |
| 5810009 | `--hard --retention 60 --stores 6 --relays 2 --rate 30 --topics 40 --gap 4 idle wipe2 join old2 pause3` | bcc6e0c9: 5,790 (P72) |
| 5810010 | `--hard --volatile --retention 45 --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 calm wipe2 allpower old2 wipeall leave join allpower_lose2` | bcc6e0c9: 9,753 (P72); 659128ea: 9,538 (P48, P72); again: 10,191 (P72) |
| 5810011 | `--hard --retention 45 --old 04958a8 --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 calm calm kill1 upgrade wipe2 join leave allstop` | bcc6e0c9: 9,159 (P72); 659128ea: 7,950 (P44, P48, P72); again: 9,100 (P72) |
| 5810012 | `--hard --retention 45 --chapters 64kB --stores 6 --relays 2 --rate 30 --topics 40 --gap 4 calm calm turnover wipeall` | bcc6e0c9: 8,877 (P72) |
| 5810013 | `--hard --retention 45 --chapters 64kB --stores 8 --cells 4 --relays 2 --rate 30 --topics 40 --gap 4 calm chaos` | bcc6e0c9: 8,961 (P26, P44, P72); 340ea0de: 8,967 (P26, P44, P72); 659128ea: 8,972 (P44, P48, P72) |
| 5810014 | `--hard --retention 60 --chapters 64kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 calm ahead behind:wipe2 minutes+kill2 driftahead` | eed15ca8: 9,723 (P72) |
| 5810015 | `--hard --chapters 64kB --stores 10 --cells 4 --relays 2 --rate 30 --topics 40 --gap 4 mesh flap arcpower pauseall damage` | eed15ca8: 8,860 (P44) |
| 5810016 | `--chapters 100kB --stores 7 --relays 2 --rate 30 --topics 40 --gap 4 burst+kill2 comeback revoke giveup move` | eed15ca8: 14,855 (P44) |
| 5810017 | `--hard --stores 3 --relays 2 --rate 30 --topics 40 --gap 4 kill1 oldstopped join joincut leave allpower island` | eed15ca8: 8,120 |
| 5810018 | `--retention 45 --chapters 64kB --stores 7 --relays 2 --rate 20 --topics 40 --gap 4 calm calm calm calm allkill calm wipe2` | bcc6e0c9: 9,652 (P72) |
| 5810021 | `--stores 30 --relays 6 --founders 3 --rate 40 --poll 2 --gap 5 --chapters 150kB --cheats freeloader kill2 island half wipe2 allpower join leave` | f9a03986: 11,729 (P44); 659128ea: 11,116 (P44, P48) |
| 5810022 | `--hard --volatile --chapters 64kB --stores 7 --sizes 100GB,20GB,60GB --relays 3 --rate 40 --gap 5 chaos+joins` | f9a03986: 9,460 (P6, P44, P46); 04958a8: 9,299 (P44, P46, P48); 659128ea: 9,059 (P44, P46, P48) |
| 5810023 | `--hard --volatile --chapters 100kB --stores 8 --relays 3 --rate 40 --gap 5 crashpower leavepower wipepower allpower_lose2 join+blackouts deadpower` | f9a03986: 8,962 (P48); 659128ea: 9,783 (P44); again: 9,455 |
| 5810024 | `--hard --chapters 200kB --cells 4 --short 10s --cheats freeloader,liar --relays 3 --rate 40 --gap 5 island allkill oneway half quietheal` | f9a03986: 10,893 (P44) |
| 5810025 | `--hard --chapters 100kB --stores 8 --relays 3 --rate 40 --gap 5 behind:join ahead:old2 ahead:leave behind:half` | f9a03986: 10,103 (P44); 04958a8: 9,577 (P48); 659128ea: 9,765 (P44) |
| 5810026 | `--hard --old 04958a8 --volatile --chapters 100kB --stores 8 --relays 3 --rate 40 --gap 5 join leave half upgrade blackouts old2 wipe2` | f9a03986: 10,145 (P44); 659128ea: 9,789 (P44, P48); again: 9,318 (P44) |
| 5810027 | `--hard --chapters 64kB --stores 9 --cells 4 --relays 3 --rate 40 --gap 5 --set store.vote_out_after = "15s" longhalf destroy flap kill3 twin+mesh` | f9a03986: 12,480 (P44); 04958a8: 12,260 (P44, P48); 659128ea: 11,661 (P44, P48) |
| 5810028 | `--hard --links default --stores 7 --relays 3 --rate 40 --gap 5 pause3 kill3 wipe2 pause2 deadstop old2 rolling` | f9a03986: 9,605 |
| 5810029 | `--chapters 2MB --stores 8 --rate 12 --bytes 15000 --topics 30 --gap 5 kill2 cut old2 join full` | f9a03986: 4,686 (P48); 04958a8: 4,167 (P48) |
| 5810030 | `--hard --stores 9 --cells 4 --relays 3 --rate 40 --gap 5 chaos+minutes island` | f9a03986: 14,718 |
| 5810031 | `--hard --volatile --chapters 64kB --stores 8 --relays 3 --rate 40 --gap 5 driftbehind+kill2 driftahead+cut manyminutes ahead_power` | f9a03986: 9,253 |
| 5810032 | `--hard --chapters 150kB --stores 10 --cells 4 --cheats taker,non_signer --relays 3 --rate 40 --gap 5 mesh cutwipe joincut leave_crash` | f9a03986: 11,659 |
| 5810033 | `--hard --retention 90 --volatile --chapters 64kB --stores 9 --cells 4 --relays 3 --rate 40 --gap 5 half arcpower leave pause3 cutwipe` | f9a03986: 9,587 (P44, P72) |
| 5810034 | `--hard --volatile --stores 5 --cells 2 --relays 3 --rate 40 --gap 5 chaos+joins` | f9a03986: 9,708 (P44) |
| 5810035 | `--chapters 200kB --stores 8 --relays 3 --rate 40 --gap 5 burst+cut burst+wipe2 burst+flap` | f9a03986: 29,855 |
| 5810036 | `--hard --stores 4 --relays 3 --rate 40 --gap 5 kill1 twin island oldstopped leaveearly` | f9a03986: 14,455 |
| 5810041 | `--hard --volatile --chapters 64kB --stores 8 --cells 4 --relays 2 --rate 40 --gap 4 chaos` | 659128ea: 8,225 (P44, P48); again: 9,916 (P44) |
| 5810042 | `--links cuts --chapters 32kB --stores 7 --relays 2 --rate 40 --gap 4 calm kill2 pause3 old2 cut` | 659128ea: 9,376 (P44, P48); again: 10,809 (P44) |
