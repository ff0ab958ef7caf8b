# Verdicts on the promises at 75214044

A model that wrote none of the code made these runs, with scripts that are not in this repository. *Held* means only that no run below broke it. Known bugs still break many of those. All ran on two shared cores, with at most 12 nodes.

## Runs

| run | what | size |
|---|---|---|
| R1 | `record.py --rooms --seed 11101 --volatile homekill behind homepower ahead roomsdb minutes homecut allpower` | 14,968 requests in topics, 13,623 calls in rooms |
| R2 | `--rooms --seed 11102 narrow homeold oldaccounts wipe2 homewipe rebuildkill half homepause narrowdead` | 18,004 and 16,637 |
| R3 | `--seed 11103 --retention 60 --volatile --chapters 100kB --cheats freeloader,liar kill2 old2 driftahead half join revoke twin` | 31,300 |
| R4 | `--rooms --seed 11104 --chapters 100kB chaos manyminutes+homekill homefull` | 12,782 and 14,475 |
| R5 | `--seed 11105 --volatile --chapters 100kB damage wipepower leave behind_power full ahead:old2 joincut flap` | 17,950 |
| R6 | `--seed 11106 --chapters 100kB`, votes after 15 s, `twin+kill1 comeback joinbig cutwipe giveup allpower_lose2` | 19,819 |
| R7 | `--seed 11107 --retention 60 --stores 6 --rate 20 --gap 6 --chapters 100kB kill2 wipe2 pause3 join idle leave` | 11,127 |
| F3 | Its own load and model of rooms: `fz.py 3 240 30 kill,db,wipe,old,pause,cut,store,revoke`. The third number is the retention, and nodes stay away for up to 2.5 of it. | 1,241 messages |
| F4 | `fz.py 4 200 0 kill,db,old,cut,far,near,near,ahead,behind,revoke` (30 days) | 1,033 |
| F5 | `fz.py 5 280 30 kill,db,cut,far,far,near,behind,behind,store` | 1,540 |
| F6 | `fz.py 6 280 20 kill,kill,old,pause,cut,cut,store,wipe` | 1,488 |
| F7 | `fz.py 7 200 30 kill,db,cut,ahead,ahead,store` | 1,101 |
| C | [the core's](promise-verdicts-on-the-core-at-3d626c98.md) load and checker, with a retention of 30 s, kills, wipes, a pause and a join | 605 publishes |
| V | `rv.py`: relays revoked while down, through nodes that are cut off or killed, and before a power cut of all | once |
| G | `gp.py`: all clocks 40 days off each way, with power cuts and two keepers down | twice |
| M | `misc.py`, `invitations.py`, and `rules.py users`, `listener`, `taker`, `sybils` | once each |

The checker of rooms was not tried on spoiled records, but in F7 it caught the known deletion bug and two of the finds.

## Broken

| promise | verdict | evidence | runs |
|---|---|---|---|
| P126, P130, P132 | broken | `private_room_loses_old_key` | script, 3 times |
| P80, P90, P132, P135 | broken | `fast_clock_undoes_edit_and_leave` | script, 3 times; F7 |
| P132 | broken in plain use | `rooms_keep_expired_messages` | script, twice |
| P133, P139 | broken | `unread_lost_after_fast_clocks` | script, twice |
| P133, P149 | broken | `join_counts_history_as_news` | script, 3 times |
| P80, P141 | broken | `repeats_outlast_rebuilt` | script, twice; R1 |
| P78 | broken | `rebuilt_updates_miss_deletion` | script, twice; R1 |
| P77 | broken | `restored_updates_miss_undone_deletion` | script, twice; R2 |
| P131 | broken | `revoked_owner_changes_room` | script, twice |
| P58 | broken sometimes | `idle_relay_is_healthy_while_cut_off` | script, 3 of 7; M |
| P78 | broken, known | Deleted messages from fast clocks show again. | F7 |
| P77 | broken, known | A retry after a clock went back changes its message's time. | R1 |
| P87 | broken, known | An IRC echo overtakes a backlog, so times go back. | R4 |
| P95 | broken, known | 132 old deliveries to new streams. The four that were printed followed a keeper's wipe. | C |
| P20 | broken within its documented limit | Retries get "an earlier try had a wrong time" after a keeper's power cut or old disk. The checker files this under P45. | R1, R3 |
| P72 | broken once, within its limit | A cursor from just after the last message hears `expired` once all keepers were refilled. It held in calm and after restarts. | M |
| P46, P79 | flagged, not traced | Four stores said "catching up" 9 s after the start, probably as a large one took places. | R6 |

## Held

| promise | verdict | evidence | runs |
|---|---|---|---|
| P1 to P3, P5 to P8, P14, P17 to P19, P21 to P24, P26 to P32, P44, P45, P48, P50, P54, P84, P85 | held | `check.py`, but for the false alarms below | R |
| P4, P25 | held | At retentions of 20 to 60 s. No room lost a message early. | R3, R7, F, C, G, M |
| P81, P86, P89, P125, P128 | held | Also under wrong clocks. | R1, R2, R4 |
| P77, P78, P128, P129, P132 | held under expiry | Pages, updates, edits, deletions, roles, bans and links, over 8 to 14 retentions, unless all clocks had been ahead. The model excuses a public room's member who drops out of `members` while their node is away. F5 had two repeats in `updates`, of messages about to expire (not traced). | F3, F5, F6 |
| P131 | held for messages | They stay hidden after restarts, wipes and old disks. The revoked node refused sends and deletions. | F3, F4, V |
| P123, P124, P134, P137, P138, P145, P148, P151, P152 | held in part | As far as `rooms_check.py` goes. | R1, R2, R4 |
| P9, P10, P37, P38 | held in part | Each cheat heard `over_quota`. | R3, M |
| P15, P39, P40 | held | Sybils got 1.7% of the work, and a taker 2.4% of a disk. | M |
| P56 | held | At 20 minutes and 40 days: refused with the cause, and the same key then works. | M |
| P61, P107 | held in part | `revoke` and `leave` are refused among three stores. | M |
| P64 to P67 | held in part | `rules.py users` | M |
| P51, P53, P55, P57, P34, P108 | held in part | Their faults gave no loss or wrong page. Wording and times were not checked. | R3, R5, R6 |
| P111 | no verdict | Three stores that were all emptied at once came up ready, with empty whole pages. That is beyond the assumptions on loss; it was not checked whether it counts as a second network. | M |
| all others | not tried | | |

## False alarms of the record's checker

- P25, R7: a cursor that begins on an empty page is held to owe what had expired before it. All 30 were such.
- P44, R6: the recorder opens WebSockets one at a time, so waits of 8 s on a cut-off twin add up.
- P87 "history is whole": the later lines of a long message are counted as messages. Checked in R1; R2 and R4 differ by the same multiples of 50.
- P77 "no hole", R1: that message's retry had got an earlier time, which moved it out of the page's range.
- P78 "a removal holds", R2: the mover imported 5 s before `oldaccounts`, so it lost its account as documented, and joined as a new one.
