# Verdicts on the promises

## At commit 432dab7

**No run under load lost an acknowledged message, gave a page with a hole, or had a cursor or a stream skip one.** The outside checker's harness ran once, with fresh seeds from 4700000 and each node as its own process.
A model that wrote some of the code started it and judged its flags, so **these verdicts are not independent.** The machine was shared with a sweep of trials, and often near its limit.

| what ran | passed |
|---|---|
| runs under load and faults, with upgrades from both releases and a network of 36 stores | 29 of 41. The others' flags are below. |
| reproductions of the bugs of 4ed7657 | All but the three that failed before. |
| `tools/check` | All 30 cases, and both upgrades. `local` and `overload` each failed one verdict. |
| scripts of later bugs | Those that failed at 1d39ab1, and ran, fail again. So does one more, below. Five did not start, for lack of a folder. |

| flag | judgement |
|---|---|
| P11: in `overload`, 53 of a creditor's 2,947 publishes were refused. | New, and broken. The check wants cores to spare, and may have lacked them. It was not run again. |
| P15: in `local`, adversaries got 5.7% of the publishes, where 5% are allowed. | New. It was not traced or run again. |
| P68: after a store's pause, a first `AFTER` repeated up to 546 messages. One answer of 41 in each channel lacked a late message. | New. The repeats are [a recorded cost](a-named-message-that-too-few-saw.md). By reading, the answer before it on that connection had given that message. That was not checked. |
| P48 in six runs, P50 in four, and P30 and P46 among full stores | Broken, as before. |
| P1 in two runs, P25 and P45 in one each | The same set-ups had these flags at 1d39ab1, where they were judged no breaches. They were not examined again. |

The rows below hold for 432dab7 too, with these changes. That leaves 35 that held, 31 that are broken and 4 that were not tried.

- **P11** is now broken, and **P15** by a run.
- **P23, P25, P28 and P54:** their scripts passed on the commits that mend them. P23, P28 and P54 stay broken, by tests of stores that served apart. P25 still counts as broken, only because its flag was not examined.
- **P57's and P65's** verdicts partly rest on scripts that did not run this time.

## At commit 1d39ab1

**At commit 1d39ab1, 36 of the [70 promises](promises.md) held, 30 are broken and 4 were not tried.** At 0db368a those were 35, 31 and 4.
No run under load lost an acknowledged message within its retention, gave a page with a hole, or had a cursor or a stream skip one. **One script did get complete pages that lacked messages (P23).**

A promise is broken if any one case breaks it. *Known* at the start of a row means that the verdict rests on a test which is expected to fail, and which was not run here: 16 do. Those tests are the ones in the tree at 8f0349c, which changes only tests and documents.
The other 14 were broken by a run. Every case was run once on the unchanged program, with each node as its own process. The scripts' ports and folders were changed, and nothing else.

| what ran | result |
|---|---|
| [48 runs](#the-runs) under load, on 3 to 69 stores, with fresh seeds | 991,301 requests, 530,271 acknowledged messages, 189,440 pages, 1,355,623 live deliveries and 17,000 checkpoints. 158,751 publishes were sent more than once. |
| three runs of cursors at the edge of expiry, or through large backlogs | Nothing was skipped in silence. |
| the 70 reproductions of the bugs of 4ed7657 | 67 pass. `clean_stop_waits.py`, `fenced_store_returns.py` and `slow_chapter_pages.py` fail, as before. |
| `tools/check` | All 30 cases pass. So do `overload`, and `local` at 150 publishes a second: with every fault, and with an upgrade from each release. |
| 42 cases of bugs that were found since 0db368a | 38 pass. Three of the others break P23, P25 and P57. The fourth is `tail`, [below](#scripts-that-still-fail-and-decide-no-row). |
| 76 cases of earlier bugs | 64 pass. The others are in the two tables below. |

## What is new

No breach was found that was not already known.

- **P8, P14 and P66 now hold.** The tests that stood against P8 and P66 are no longer expected to fail, and P14's script passes.
- **P25 and P28 are now broken,** by one case that had not been tried: a stream over chapters, from the cursor of an empty page. It has no test.
- **Both breaches of the last check are gone.** No cursor skipped a retry, and IRC's `AFTER` read 5,000 messages of 20 kB in 54 s, with two repeats.
- For about two seconds after a store joined, pages showed messages that had expired up to half a minute before. No stream of that run gave them, and no row forbids it.

## The verdicts

| | verdict | how |
|---|---|---|
| P1 | held | Under load a named copy was missing only among full stores, which free what they have handed over. Three disks still held each such message. |
| P2 | **broken** | *Known:* some of what three stores took apart stays on their disks alone, if all are revoked before they meet the rest. Under load every message was on three disks. |
| P3 | **broken** | *Known:* as P2. And a lying keeper can hide a message beside a restored disk, or block a topic by naming chapters. No run lost one. |
| P4 | held | Clocks 40 days behind and ahead, also while disks were replaced, and one store with a retention of 10 s. Nobody waited 30 days. |
| P5 | **broken** | *Known:* a departed stranger's debt is forgotten once many others owe more. No checkpoint rolled back under load. |
| P6 | held | Empty, old and damaged disks, under load. |
| P7 | held | Each checkpoint that a node showed was verified, and each balance worked out from it. |
| P8 | held | After every heal under load, both ends agreed in time. No partition lasted a day. |
| P9 | held | Freeloaders, liars and non-signers heard `over_quota` in time, also under overload. |
| P10 | held | A freeloader's and a liar's streams ended with `over_quota`. |
| P11 | held | Beside floods, a creditor had all of 1,900 and of 2,908 publishes served. Relayed work and slow lines were not tried. |
| P12 | held | At 5,000 messages a second, checkpoints were 0.004% of the bytes. |
| P13 | held | A non-signer that publishes without end is refused, also while its links flap. |
| P14 | held | No honest link was throttled or blamed under load. New relays at round trips of 600 ms heard no `429`, and no audit failed among mixed retentions. But see P45. |
| P15 | **broken** | *Known:* strangers that serve from ever new addresses can use up the pool, and many invited takers the gifts. Here throwaway identities got 1.8% of the work. |
| P16 | not tried | The largest network had 83 nodes. |
| P17 | held | Each message that was served was compared with what was sent. |
| P18 | held | Also for a retry after a restore, and after a first start on a full disk. But see P19. |
| P19 | **broken** | A retry is doubled, once unsigned, if a rollback to 0.1.0 leaves `signs-since` behind, which the manual warns of. No retry under load was doubled. |
| P20 | held | Over HTTP, and through both clients. |
| P21 | held | Writers under load kept their order. So did a program that publishes in two ways, also when its node's clock stepped forward. |
| P22 | held | Every page under load. |
| P23 | **broken** | Eleven stores joined through a relay that was cut off while a whole group was replaced. Complete pages lacked 224 of 300 messages until the holders ran again. No page under load had a hole. |
| P24 | **broken** | *Known:* a cursor on stores that served apart can miss what the rest acknowledged. No cursor skipped a message here, with late stamps and retries or without. |
| P25 | **broken** | Over chapters, a stream from the cursor of an empty backward page skips expired messages with no notice. It held with retentions of 60 s and less under load. |
| P26 | **broken** | With a retention of 20 s, a WebSocket without `?cursors=true` that stayed open on a quiet topic hears `expired` when it resumes. *Known* too: four other cases. |
| P27 | **broken** | *Known:* as P24. No open stream here missed an acknowledged message. |
| P28 | **broken** | As P25: that stream has a gap and does not say so. No resumed stream skipped a message under load. |
| P29 | **broken** | *Known:* a publish that comes later than a stream remembers ends it, and IRC may show it twice. No stream under load gave one twice. |
| P30 | held | In the 48 runs a message was at most 10 s late with no notice. Streams that full stores held up for minutes said so. |
| P31 | held | In ten faults on a quiet network, the last message came at most 3 s after the fault's end. No stream was silently late for a minute. |
| P32 | **broken** | *Known:* a chapter cannot be found if only revoked stores that served apart have its pointer. Under load, every reader had every message. |
| P33 | held | One topic that outgrew its stores took every publish, and was read whole by pages, a stream and IRC in both directions. |
| P34 | held | Stores of 5 to 100 GB took places under load, and hid nothing. The proportions were not measured. |
| P35 | **broken** | *Known:* a relay can have the last 15 s of requests served again after their keeper crashes. Here balances follow from checkpoints, and a liar is cut off. The prices were not measured. |
| P36 | held | Checkpoints were verified outside the program. The command that exports one was not run. |
| P37 | held | Freeloaders were throttled and cut off. |
| P38 | held | A freeloader and a liar stayed cut off, through partitions and restarts of all nodes. |
| P39 | held | A taker was throttled, then refused, through a stop, a kill and a power cut. Others were served. |
| P40 | **broken** | *Known:* a taker fills over 5% of a small disk through repair. Here it got 2.4% of a disk. |
| P41 | held | Disk, traffic and uplink, measured from outside. Repair and upkeep come on top of the traffic budget. |
| P42 | not tried | It is a property of the design, which no client can see. |
| P43 | **broken** | *Known:* a modified store passes its audits by fetching from a fellow. One that only discards was caught. |
| P44 | held | The slowest answer in the 48 runs took 8.5 s. But see [the first pass](#the-first-pass). |
| P45 | **broken** | *Known:* if most of a node's neighbours lie, its users hear of a debt that is not there. No refusal under load was found to name a false cause. |
| P46 | **broken** | After a join and a power cut, six full stores stayed unready to the end of the run. Stores are also unready for moments while large ones take their places, and after a leave among full ones. |
| P47 | **broken** | Three sound keepers refuse all publishes if one was fenced. Whole pages are refused if a store dies while a fellow refills its disk. |
| P48 | **broken** | A page's p99 was 2.95 s with chapters of 2 MB, and 1.66 and 1.06 s in two other runs with chapters. `slow_chapter_pages.py` fails. |
| P49 | held | Under a flood every request was answered, and a user past their rate slowed no other. The factors were not measured. |
| P50 | **broken** | As P46 and P52. No node stopped by itself. |
| P51 | **broken** | *Known:* a disk that is a moment old, or rolled back to before the third store, is not noticed if its machine restarts too. Empty, old and damaged disks gave no hole here. |
| P52 | **broken** | Three of four stores that were stopped cleanly wait for a dead one. So do stores that upgrade from 0.1.0 beside one, and a store whose fellow dies during its refill. |
| P53 | **broken** | If three of six stores die and two operators are left, `give-up` succeeds and nothing is served. See also P57. It ended the other waits. |
| P54 | **broken** | As P23, where only joins and leaves hid the messages. *Known* too: as P2, and a store that was voted out can be listed again. Under load, joins, leaves, votes and revocations lost and hid nothing. |
| P55 | held | Twins among 3 to 12 stores, also across partitions. |
| P56 | held | An hour ahead, and 40 days either way. |
| P57 | **broken** | As P46. And if two of five full stores are given up, one replacement of the same size makes the three others unready, and most new streams are refused. Nothing was evicted. |
| P58 | held | Full, hung and failing disks and awaited stores were named. A relay that can serve only some topics says `200` with a warning, even if it refuses 56 of 64. |
| P59 | not tried | It takes a modified node. |
| P60 | **broken** | *Known:* one modified keeper can make a topic unreadable, hide a message beside a restored disk, or delay one while a subscriber's entry is dead. |
| P61 | **broken** | *Known:* a listed store can bring in what a revoked operator signs. One serial admitted four keys and one store, and a revocation ended them. |
| P62 | not tried | It takes a modified node. The reproductions with stock peers pass. |
| P63 | held | No token or key in a log, and no topic in the proxy's. The web pages and terminals were not tried. |
| P64 | held | A spot check of the calls. |
| P65 | **broken** | A restore revives an admin token that was replaced before the upgrade. *Known* too: so does a disk that is rolled back whole, for any token. |
| P66 | held | Rates and quotas, also on a guest's node, through an outage and on a full disk. |
| P67 | held | Blocked topics, by SIGHUP, and blocked origins in IRC's history. |
| P68 | **broken** | *Known:* IRC's `AFTER` can skip messages if the named one came over 15 s into a hold-up. Every script for its other skips passes, and neither client repeated a message at 4,500 a second. |
| P69 | held | From both releases: messages, checkpoints, users, cursors and keys, and upgrades under load. But see P19 and P52. |
| P70 | held | Another network's or store's folder stops the start. Networks were set up by the documented commands. Bad configs were not tried. |

Two tests that are expected to fail match no row: founders with very few stores do not get a copy of every message, and a few members can use up the pleas of a relay that they share.

## Scripts that still fail, and decide no row

| case | now |
|---|---|
| `tail` after a partial page | It prints a busy topic's first few messages out of order. History has them in order. |
| a revocation through a node whose disk hangs | The command fails, and the revocation is not made. |
| an IRC message that was refused but stored | Its sender's channel lacks it. |
| an IRC message that was throttled but stored | One of 300 that were refused is in history. |
| resumed streams that have gone quiet | They still hold their memory after 7 minutes. The manual says 20 to 40, which nobody waited for. |
| a chat channel of large messages on a slow line | It shows 4 of 15. Scrolling up for the rest was not tried. |
| a second upgrade after a rollback that left `known-stores` | It waits for a store that is gone, until `give-up`. The manual says to leave no such file. |
| a fifth relay from copies of one invitation | It is still cut off. |

The script for `expired` in vain after joins among mixed retentions passed in its one run here. Its test is expected to fail, and it is counted under P26.

## The first pass

Commit 2497930 had 50 such runs, from seed 3690001, on five cores that were often saturated. They acknowledged 532,038 messages, and lost or skipped none.
Many missed P48's limits, and some nodes took over a second to open their ports. Among 36 stores, five answers took 10.0 to 10.6 s in a run whose recorder itself lagged by up to 2.9 s.
Two runs were spoilt by the recorder: it gave a twin a port that was taken, and paused a store that it had killed. None of that decides a verdict.

## The runs

Unless `--links` says otherwise, links have 40 ms round trips and 2% loss. The last column is what the checker flagged. Many runs shared the machine at a time.
With `--hard`, which 36 have, almost half of the publishes are stamped up to seven minutes late, and half are sent again after their acknowledgement. `outbox` does both to hundreds at once.
`--free` stands for `ledger.allowances = false`, and `--vote` for a `store.vote_out_after` of 15 s.

| seed | options and faults | acknowledged | flagged |
|---|---|---|---|
| 3690101 | `--stores 66 --relays 14 --founders 3 --crowd 20 --poll 4 --rate 30 --gap 8 --chapters 300kB crowdkill grow crowdcut wipe2 shrink old2 tenth` | 11,022 | none |
| 3690102 | `--hard --retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,807 | none |
| 3690103 | `--hard --retention 3600 --stores 5 --links default --topics 6 --rate 40 --gap 4 --free outbox outbox+kill2 outbox+pause2 wipe2 allpower downthenwipe` | 14,241 | none |
| 3690104 | `--hard --retention 3600 --stores 8 --chapters 100kB --topics 6 --rate 40 --gap 4 --free outbox outbox+half outbox+wipe2 old2 join leave` | 12,685 | none |
| 3690105 | `--hard --stores 9 --chapters 100kB --rate 40 --gap 4 revoke3 join leavemany stalejoin old2` | 7,661 | P50, by the run's own limit of 12 s: a newcomer waited while two of four stores were paused |
| 3690106 | `--hard --old 4ed7657 --chapters 150kB --stores 8 --rate 40 --gap 6 upgrade wipe2 cut allpower` | 6,657 | none |
| 3690107 | `--hard --old a06651c --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 40 --gap 6 upgrade wipe2 cut allpower` | 7,258 | none |
| 3690108 | `--hard --retention 3600 --big .03 --stores 7 --chapters 200kB --topics 6 --rate 30 --gap 4 --free chaos` | 8,906 | P48. Pages |
| 3690109 | `--hard --retention 60 --stores 7 --chapters 100kB --rate 30 --gap 4 calm allstop kill2 lengthen join wipe2` | 6,623 | none |
| 3690110 | `--hard --retention 3600 --volatile --stores 7 --chapters 100kB --topics 6 --rate 40 --gap 4 --free blackouts outbox+minutes crashpower oneway allpower_lose2` | 9,520 | none |
| 3690111 | `--hard --retention 3600 --stores 9 --cells 4 --chapters 100kB --topics 6 --rate 40 --gap 4 --free --vote flap stutter longhalf return` | 13,097 | none |
| 3690112 | `--hard --stores 6 --founders 3 --topics 6 --rate 40 --gap 4 --free --vote leavemany manyjoin revoke3 guestrevoke wipe2` | 8,424 | none |
| 3690113 | `--stores 36 --relays 6 --founders 3 --rate 40 --poll 2 --gap 6 --chapters 150kB --cheats freeloader kill2 island half wipe2 allpower join leave` | 11,734 | none |
| 3690114 | `--hard --chapters 64kB --stores 10 --cells 4 --rate 40 chaos` | 10,350 | none |
| 3690115 | `--hard --volatile --chapters 100kB --stores 8 --rate 40 --gap 6 allpower blackouts crashpower leavepower wipepower allpower_lose2 deadpower` | 9,875 | none |
| 3690116 | `--hard --chapters 100kB --stores 9 --rate 40 --gap 6 comeback calloff move giveup leaveearly revoke twin` | 14,382 | none |
| 3690117 | `--hard --chapters 100kB --stores 7 --rate 40 --gap 6 tothree calm tonine manyjoin revoke2` | 10,096 | none |
| 3690118 | `--hard --chapters 64kB --stores 8 --rate 40 --gap 6 behind_power ahead wild minutes driftbehind behind:wipe2` | 12,556 | none |
| 3690119 | `--hard --stores 9 --chapters 100kB --rate 40 --gap 6 --vote longhalf destroy return kill3` | 11,331 | none |
| 3690120 | `--hard --old 4ed7657 --chapters 100kB --stores 9 --founders 3 --rate 40 --gap 6 --vote join leave revoke upgradeslow kill2 allpower` | 8,023 | none |
| 3690121 | `--hard --retention 60 --chapters 100kB --stores 8 --rate 40 --gap 6 calm kill2 wipe2 half idle join` | 9,508 | P25, wrongly: those messages had expired before the cursor was taken |
| 3690122 | `--hard --chapters 100kB --stores 7 --gap 6 --rate 40 turnover wipeall` | 6,758 | none |
| 3690123 | `--hard --chapters 100kB --stores 7 --rate 40 --gap 6 guests newisland successor torelay` | 10,846 | P45. A cut-off newcomer said that it knew of fewer than three stores, which the checker always takes for false |
| 3690124 | `--hard --stores 6 --chapters 64kB --rate 40 --gap 5 --vote guestrevoke suspvote suspturn suspwipe` | 13,286 | none |
| 3690125 | `--hard --stores 3 --relays 3 --cells 2 --rate 40 --gap 6 kill1 oldstopped twin join leave joincut allpower` | 10,615 | none |
| 3690126 | `--hard --chapters 64kB --stores 9 --rate 40 --gap 5 susp3 susparc susprelays suspmix` | 13,397 | none |
| 3690127 | `--hard --chapters 64kB --stores 7 --rate 40 --gap 5 slowsync4 eiosync hangsync eioread full damage` | 11,137 | none |
| 3690128 | `--hard --retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 6 half island+join cut leave half` | 12,148 | none |
| 3690129 | `--hard --chapters 64kB --stores 12 --cells 4 --relays 4 --rate 40 --gap 6 arcpower wipe2 arcpower twin+mesh` | 12,463 | none |
| 3690130 | `--hard --chapters 100kB --stores 8 --rate 40 --gap 6 behind:join ahead:old2 ahead:leave behind:half` | 10,469 | none |
| 3690131 | `--hard --chapters 100kB --sizes 100GB,60GB,20GB,20GB,5GB --stores 8 --founders 3 --rate 40 --gap 6 joinbig wipe2 leave cut old2` | 10,612 | P46, just after the start, while large stores took their places |
| 3690132 | `--hard --old 4ed7657 --volatile --chapters 100kB --stores 8 --rate 40 --gap 6 calm upgradepower leave old2` | 7,366 | none |
| 3690133 | `--hard --old a06651c --chapters 100kB --stores 7 --founders 3 --rate 40 --gap 6 leave upgradedead old2 join allstop` | 9,086 | P50. A store was dead at the upgrade |
| 3690134 | `--hard --links default --stores 7 --rate 40 --gap 6 kill2 allpower wipe2 pause3 deadstop join old2 leave allstop` | 10,425 | none |
| 3690135 | `--hard --links default --stores 7 --rate 40 --gap 6 deadjoinstop deadleavepower deadwipepower` | 14,426 | none |
| 3690136 | `--chapters 200kB --cells 4 --short 10s --rate 40 --gap 6 --cheats freeloader,liar island allkill oneway allstop half quietheal` | 10,222 | none |
| 3690137 | `--stores 4 --relays 3 --rate 40 --gap 6 deadstop kill1 deadpower twin oldstopped` | 12,218 | P50. Three of four waited for the dead one |
| 3690138 | `--chapters 150kB --stores 12 --cells 4 --relays 4 --rate 40 --gap 6 --cheats taker,non_signer,minimal_server mesh flap cutwipe joincut leave_crash` | 16,800 | none |
| 3690139 | `--chapters 200kB --stores 8 --rate 30 --gap 6 burst burst+kill2 burst+cut` | 28,023 | none |
| 3690140 | `--chapters 2MB --stores 8 --rate 12 --bytes 15000 --topics 30 --gap 6 kill2 cut old2 join calm` | 5,086 | P48. Pages |
| 3690141 | `--links default --stores 7 --relays 2 --sizes 20MB,… --free --rate 30 --bytes 1500 --gap 5 fill calm joinsmall allpower` | 5,635 | P1, P30, P46, P50. The stores filled up, and six stayed unready |
| 3690142 | `--volatile --stores 3 --relays 2 --sizes 40MB,… --free --rate 30 --gap 5 fill joinsmall shedpower fill joinsmall wipe2 leavenew` | 11,036 | P1. The stores filled up, and freed what they had handed over. P46: five health checks |
| 3690143 | `--hard --retention 3600 --old 4ed7657 --stores 7 --chapters 100kB --topics 6 --rate 40 --gap 4 --free outbox outbox+upgrade outbox+wipe2 leavemany` | 9,846 | none |
| 3690144 | `--hard --retention 3600 --stores 9 --cells 4 --chapters 64kB --topics 6 --rate 40 --gap 4 --free outbox+arcpower outbox+join outbox+susp3 twin` | 14,646 | P48. Pages |
| 3690145 | `--hard --retention 60 --stores 7 --chapters 64kB --rate 40 --gap 4 chaos manyjoin` | 9,561 | none |
| 3690146 | `--volatile --chapters 64kB --stores 7 --sizes 100GB,20GB,60GB --rate 40 chaos+joins` | 10,572 | P46, as in 3690131 |
| 3690147 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --vote chaos longhalf+join` | 14,790 | none |
| 3690148 | `--stores 5 --cells 2 --rate 40 chaos stop2start` | 15,046 | none |
