# Verdicts on the promises

## At commit eced9fe1

**No run on this commit lost an acknowledged message, gave a page with a hole, made two messages of a retry, or had a cursor or a stream skip one.** The five promises held, and so did upgrades from all three releases.
**Three breaches are open:** `expired` in vain, notifications that a wrong clock drops, and retries that stay refused in calm times. The last makes `tools.check local` fail in some orders of its faults.

The checker is a model that wrote none of the code. Each node was its own process, and the seeds were fresh. The checks at [378000fb](promise-verdicts-at-378000fb.md) and [e737e50f](promise-verdicts-at-e737e50f.md) have their own pages.

| commit | [runs](#the-runs) | acknowledged | pages | live deliveries |
|---|---|---|---|---|
| seven from 46ec357a to 34c8baf9 | 19 | 134,032 | 109,382 | 362,076 |
| **eced9fe1** | 9 | 53,300 | 41,761 | 133,929 |

Several runs shared eight cores at a time. The host's load was 30 to 230 on 32 cores for the earlier commits, and 8 to 85 for eced9fe1.

## The breaches

| promise | state | what happened |
|---|---|---|
| P26 | **open**: once on 423c60eb, and not traced | In `tools.check local`, a stream resumed through the freeloader from a cursor that was 150 s old, and heard `expired` under a retention of 30 days. Five seconds before, the one store that asks for 10 s had restarted on a damaged disk. Seven trials with honest readers did not repeat it, nor did those faults on eced9fe1. |
| P72 | **open** on eced9fe1, as the README says | With a retention of 60 s, cursors that were older than that and had missed nothing heard `expired`. That came to all 15 that were taken just after their last message, and to all 15 others after two keepers refilled. |
| P89 | **open** on eced9fe1 | "Over a day old" goes by wall clocks. So a node sends no notification of a new message if its own clock is days ahead, jumps so while one waits, or the message was dated days behind. Two runs with such clocks missed 111 and 50. The messages were in their rooms. |
| P46 | **open** on eced9fe1 | `tools.check local --seed 8420101 --faults wild_clocks kill_all_and_empty_one damaged_disk all_clocks_wild pause destroy` fails "service recovers": 64 of 58,658 calm publishes were refused. The first said "an earlier try had a wrong time". [The API](../docs/api.md#retries) describes that refusal, but the promise of 99.9% makes no exception for it. |
| P4, P77, P78 | mended by 49592ae2 and 793476fd | All clocks were 40 days ahead for 70 s. Every member's node then served the room without its earlier messages, even after a restart. Clocks that were behind lost what was sent meanwhile. Under load, deleted messages came back too. Topics were whole. |
| P77, P80 | [mended](numbers-given-twice.md) by 423c60eb | One node's clock was two minutes ahead for 3 s, and then it lost power. `updates` skipped 10 of 46 messages, and did not say `rebuilt`. |
| P77 | partly mended by 49592ae2 | A room's retry got an earlier time once its node's clock was set back by minutes. It still does after a step of over a day, for which the promise now makes an exception. |
| P81 | mended by 028b26ca | A join by link that raced a removal got `200` and was void: 20 of 119 before the mend, and none of 123 on eced9fe1. |
| P14, P45 | mended by 1262064c | New, honest relays beside a slow store heard `over_quota`: 69 times in one of two runs before the mend, and in none of seven since. Three of those were on eced9fe1. |

The last check's other breaches did not come again: IRC times that go back, and `expired` on a paused node's streams. The second was tried on 5039a734, by cases that did not show it before the mends either.

## The project's own checker

| command | commit | result |
|---|---|---|
| `local --seed 8420103` | eced9fe1 | All 37 verdicts held, for 366,488 messages. It had eight cores to itself. |
| `local` with the six faults above | eced9fe1 | "Service recovers" failed. |
| `overload` | eced9fe1 | All held. The creditor got all 2,804 publishes. |
| `cases --from` 04958a8 | eced9fe1 | All 31 held. |
| `local --seed 8420101` | 46ec357a | It broke off, since a leave with 297 MB switched only after 92 s. The load was about 150. |
| `local --seed 8420102` | 7ae33de0 | "Service recovers", "calm times are fast" and "streams are never silent" failed. The load was about 120. |
| `local --seed 8420101` | 423c60eb | P26 and P46 failed as above, and so did "nodes become ready" and "calm times are fast". The load was about 120. |

The whole of seeds 8420101 and 8420102 was not run on eced9fe1. So the load is the likely cause of their slowness, but not a proven one.

## The promises since the [70 rows](promises.md)

| | promise | verdict | how, on eced9fe1 |
|---|---|---|---|
| P77, P80 | A room's pages and updates are whole, its rows never move, a retry is the same message, search finds, and nodes end alike. | held | 1,960 messages in a private room, read through four nodes. |
| P78 | A deletion holds within 5 s. A removed member reads nothing that is sent 5 s later. | held | 242 deletions and 51 removals. The removed went on asking for pages, searches, updates and files, and had webhooks. |
| P79 | A join or a leave refuses nothing. | held for a leave | None of 1,235 requests, beside a million messages. On earlier commits, a join and two leaves beside two and three million refused none of 6,760. |
| P81 | A member's call works or gets `503`, and an acknowledged join holds. | held | 216 joins raced bans, closings, two closers at once, and the removal or demotion of the link's maker. No refused joiner got in. |
| P86 | A file comes back unaltered through any member's node. | held | 145 files of up to 600 kB, and 435 downloads of a piece. |
| P87 | Over IRC, a room shows each message once and misses none, and times never go back. | held | 8,558 lines. These clients only listened. |
| P88 | Origins at their floor do not displace a creditor. | held | It got all 1,900 publishes while eleven others asked a store for 5.5 times what it can do. |
| P89 | Each message of others notifies, with a signature, and a repeat has the same id. None comes for one's own, for a deleted one, or after a removal. | **broken** under clocks that are days off, and else held | 7,950 webhooks and 5,746 pushes came to the checker's receiver, which failed 2% of the webhooks. It checked each webhook's signature and decrypted each push, but did not verify a push's signature. |

P71, P73 to P76 and P82 to P85 were not tried again. P76, upgrades one at a time, takes a next release.

## The 70 rows

*Held* means that no case here broke it. Tests that are expected to fail were not run, so the README's known issues stand beside this table.

| verdict | promises |
|---|---|
| held on eced9fe1 | P1 to P11, P14, P17 to P19, P21 to P24, P27 to P32, P44, P45, P48, P50, P51, P54, P69 |
| held there in a spot check, or only by `tools.check` | P13, P15, P33, P37 to P40, P43, P47, P49, P52, P55 to P58, P65, P68 |
| held there in a spot check, and under load on 5039a734 | P25 |
| broken | P26, P46 |
| not tried | P12, P16, P20, P34 to P36, P41, P42, P53, P59 to P64, P66, P67, P70 |

- **P8:** 442 ends of links agreed within 0.6 s of a heal or an upgrade. Among 50 nodes on 423c60eb, 2,450 did within 2.1 s.
- **P9 and P10:** a freeloader heard `over_quota` at most 157 requests after a neighbour first cut it off, and a liar 45. A non-signer heard it after at most 302 were served. The streams of all three ended with it.
- **P31:** in six trials on a silent network, stores and relays of quiet topics died together, some behind a cut. Every message came within 1.4 s of the fault's end. The victims were random, so no trial is sure to have hit both a source and its entry.
- **P69:** each of a06651c, 4ed7657 and 04958a8 founded a network, took 20,000 messages and was upgraded under load. Messages, cursors, checkpoints, users and revocations all lasted.
- **Slow and sleeping machines:** one store was short of CPU while others stuttered or had disks that hung. In another run, three keepers of one group were paused for 330 s.

Nor were these tried: direct and public rooms, edits, unread counts, sending and `CHATHISTORY` in IRC's rooms, real push services, slow lines, the web pages, the clients, and more than one machine.

## Flags that were no breach

| run | flag | cause |
|---|---|---|
| 8420002 | P77 | The node lost power between two tries, which the promise excepts. The rule had counted from the first acknowledgement. |
| 8420004 | all | Two disks were still refilling when all lost power, under a load of 190. Stores took minutes to be ready. The run's time ended before all three million messages were read back, and none of those read was missing. 8420014 read back all two million. |
| 8420007 | P48 | The publishes' p99 was 330 ms, under a load of over 100. |
| 8420011 | P29 | The recorder had subscribed twice. |
| 8420014 | P44 | The recorder took a WebSocket's refused handshake for a broken one, and queued behind it. Once that was mended, 8420037 had no such flag. |
| 8420016 | P81 | New stores rightly refused a webhook, since their configs did not list the receiver. |
| 8420018, 8420034 | P77 | The clocks were set back by weeks. |
| a case of cheats on eced9fe1 | P9 | It waited for the standing `cut_off`, which the non-signer never had. That heard `over_quota` for all but 44 of 3,200 publishes. |

## What this check taught

- Wrong clocks had been tried on topics, and power cuts on rooms. Both faults that missed messages came from wrong clocks on rooms. Give a new feature every old fault.
- The first short script for the skipped updates showed nothing, since the node gave the same numbers to the same messages again. Read marks between the messages exposed it.
- Records were spoiled in 58 ways, and each was caught. The cases for void joins and the false `over_quota` were first seen to fail on the program from before their mends.

## The runs

The options are [as before](promise-verdicts-at-378000fb.md#the-runs), with these changes. Messages of `--fill` are read back at the end, and are not in the counts.

| option or fault | means |
|---|---|
| `--rooms N` | N messages a second in a private room, with files, deletions, joins that race removals, IRC listeners and notifications. |
| `--slow N` | N stores have `request_time = "5ms"`. |
| `sleep` | Three keepers of one group are paused for 330 s. |
| `ahead`, `behind`, `wild` | All clocks are 40 days off, or those of three keepers and a relay are far off. |
| `minutes`, `manyminutes` | Clocks are up to 5 or 15 minutes off. |

| seed | commit | options and faults | acknowledged | flags |
|---|---|---|---|---|
| 8420001 | 46ec357a | `--stores 6 --fill 20000 --volatile --rooms 3 cut kill2 allpower wipeall half` | 6,626 |  |
| 8420002 | 46ec357a | `--stores 8 --cells 4 --chapters 64kB --fill 20000 --volatile --hard --rooms 2 chaos` | 6,346 | P77 |
| 8420003 | 46ec357a | `--stores 7 --fill 20000 --volatile --hard --chapters 64kB --old 04958a8 kill2 upgraderough wipe2 leave` | 4,574 |  |
| 8420004 | 46ec357a | `--stores 6 --fill 3000000 --set ledger.allowances = false join leave wipe2 allpower` | 9,111 | P2, P46, P48, P50 |
| 8420005 | 46ec357a | `--stores 7 --fill 20000 --hard --old a06651c upgrade wipe2 join allpower` | 4,597 |  |
| 8420006 | 46ec357a | `--stores 7 --fill 20000 --hard --volatile --chapters 64kB --old 4ed7657 upgraderough leave` | 3,077 |  |
| 8420007 | 46ec357a | `--stores 7 --cells 2 --slow 1 --fill 2000 --volatile --rooms 2 --chapters 64kB stutter hangdisk slowpower sleep` | 6,764 | P48 |
| 8420008 | ab7b8d37 | `--stores 7 --volatile --rooms 3 --hard void minutes ahead wild behind` | 6,946 | P77, P78, P80, P81, P87, P89 |
| 8420009 | ab7b8d37 | `--stores 7 --volatile --rooms 3 minutes manyminutes void void` | 7,519 | P77 |
| 8420010 | 7ae33de0 | `--stores 7 --relays 3 --cells 2 --rate 40 --cheats freeloader,liar,non_signer calm oneway pause2 quietheal allkill` | 9,885 |  |
| 8420011 | 7ae33de0 | `--stores 6 --volatile --rooms 4 blackouts old2 slowpower island wild crashpower oldstopped` | 8,599 | P29, P77, P80 |
| 8420012 | 5039a734 | `--bytes 600 --retention 60 --stores 7 --cells 2 --chapters 64kB sources old2 longpause wipe2` | 6,790 |  |
| 8420013 | 5039a734 | `--stores 10 --relays 4 --cells 4 --volatile --rooms 3 --hard --chapters 64kB sources island mesh+sources longpause flap+sources` | 9,449 |  |
| 8420014 | 6981dcd6 | `--stores 6 --fill 2000000 --set ledger.allowances = false leave wipe2 calm allpower` | 6,957 | P44 |
| 8420015 | 6981dcd6 | `--stores 8 --relays 3 --cells 4 --volatile --hard --chapters 64kB kill2 blackouts kill3 old2 sources allstop pause2 minutes` | 10,014 |  |
| 8420016 | 6981dcd6 | `--stores 7 --relays 3 --volatile --hard --rooms 3 chaos+joins island` | 9,183 | P81 |
| 8420017 | 423c60eb | `--stores 30 --relays 20 --founders 3 --crowd 20 --poll 2 half allpower crowdkill` | 5,310 |  |
| 8420018 | 34c8baf9 | `--stores 7 --volatile --rooms 3 --hard minutes ahead wild behind` | 5,879 | P77, P89 |
| 8420019 | 34c8baf9 | `--stores 7 --volatile --rooms 3 minutes manyminutes void crashpower` | 6,406 |  |
| 8420031 | eced9fe1 | `--stores 7 --fill 20000 --hard --old a06651c upgrade wipe2 join allpower` | 4,962 |  |
| 8420032 | eced9fe1 | `--stores 7 --fill 20000 --hard --volatile --chapters 64kB --old 4ed7657 upgraderough leave old2` | 3,889 |  |
| 8420033 | eced9fe1 | `--stores 7 --fill 20000 --hard --volatile --chapters 64kB --old 04958a8 kill2 upgraderough sources joincut` | 5,281 |  |
| 8420034 | eced9fe1 | `--stores 7 --fill 20000 --hard --volatile --rooms 3 minutes ahead wild behind` | 6,211 | P77, P89 |
| 8420035 | eced9fe1 | `--stores 8 --fill 20000 --hard --volatile --rooms 3 --cells 4 --chapters 64kB chaos cut` | 9,111 |  |
| 8420036 | eced9fe1 | `--stores 6 --fill 20000 --hard --volatile --rooms 4 blackouts slowpower wild crashpower manyminutes wipe2` | 6,770 | P89 |
| 8420037 | eced9fe1 | `--stores 6 --fill 1000000 --set ledger.allowances = false leave wipe2` | 3,851 |  |
| 8420038 | eced9fe1 | `--stores 9 --relays 3 --cells 4 --slow 1 --volatile --hard --chapters 64kB --cheats freeloader,liar,non_signer sources stutter longpause hangdisk` | 7,325 |  |
| 8420039 | eced9fe1 | `--stores 6 --rate 10 sleep` | 5,900 |  |
