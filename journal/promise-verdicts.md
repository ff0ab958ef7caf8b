# Verdicts on the promises

**At commit 0db368a, 35 of the [70 promises](promises.md) held, 31 are broken and 4 were not tried.** At e089ff1 those were 35, 31 and 4.
No run lost an acknowledged message within its retention, or gave a page backward with a hole. **In two runs a forward cursor skipped acknowledged messages.**

A promise is broken if any one case breaks it. *Known* means that the verdict rests on a test which is expected to fail, and which was not run here: 16 do. The other 15 were broken by a run.
Every other case was run once on the unchanged program, with each node as its own process. P2, P35 and P54 held before, and are broken now only because such tests are counted against them.

| what ran | result |
|---|---|
| [46 runs](#the-runs) under load, on 3 to 69 stores, with fresh seeds | 918,636 requests, 495,760 acknowledged messages, 257,269 pages, 1,180,461 live deliveries and 16,328 checkpoints. The last ten were added to look for P24's skip again. |
| the 70 reproductions of the bugs of 4ed7657 | 67 pass. `clean_stop_waits.py`, `fenced_store_returns.py` and `slow_chapter_pages.py` fail, as before. |
| `tools/check` | All 30 cases pass. So does `local` at 150 publishes a second, with every fault, and with an upgrade from each release. `overload` passes on idle cores. At 26a07fb, on five busy ones, it failed: 627 of the creditor's 3,124 publishes were refused, and the cause was not traced. |
| the scripts of bugs that were found since 4ed7657 | Those that still break a promise are in the table. |

## What is new

Neither has a test, and neither has been traced.

**A cursor skips acknowledged retries as a partition heals (P24, P32).** All nodes were stock, and no disk was lost. Publishes failed during the cut, and their retries were acknowledged just after it.
A reader that followed `newer` through complete pages never got them, and never heard `expired`: one message with seed 3680032, and six with 3680045. Streams and pages backward had them.
Both runs had chapters of 64 kB and a retention of 60 s, though in the second nothing was yet that old. It showed in 2 of 6 runs with those options and cuts into halves, and in none of 5 with the usual retention. Keys are random, so a seed need not repeat it.
Each time the reader had been refused during the cut, and then got a full page of three whose cursor had one chapter fewer. The skipped messages arrived about when it next reached the end.

**IRC's `AFTER` is slowed by repeats on a fast topic (P68).** The topic had 5,000 messages of 20 kB in chapters. `BEFORE` read them in 56 s. When its 240 s ran out, `AFTER` had given 7,755 repeats and 12 warnings
of late messages, and still lacked 400. That case passed at e089ff1.

## The verdicts

| | verdict | how |
|---|---|---|
| P1 | held | Under load a named copy was missing only among full stores, which free what they have handed over. Three disks still held each such message. |
| P2 | **broken** | *Known:* what three stores acknowledged apart is lost if all are revoked before they meet the rest. Under load every message was on three disks. |
| P3 | **broken** | *Known:* as P2. And a lying keeper can hide a message beside a restored disk, or block a topic by naming chapters. No run lost one. |
| P4 | held | Clocks 40 days behind and ahead, also while disks were replaced, and one store with a retention of 10 s. Nobody waited 30 days. |
| P5 | **broken** | *Known:* a departed stranger's debt is forgotten once many others owe more. No checkpoint rolled back under load. |
| P6 | held | Empty, old and damaged disks, under load. |
| P7 | held | Each checkpoint that a node showed was verified, and each balance worked out from it. |
| P8 | **broken** | *Known:* a node that started on an old disk over a day ago takes over 10 s, if many partners stay dead. After every heal under load, both ends agreed in time. |
| P9 | held | Freeloaders, liars and non-signers heard `over_quota` in time, also under overload. |
| P10 | held | A freeloader's and a liar's streams ended with `over_quota`. |
| P11 | held | Beside floods, a creditor had all of 1,900 and of 2,885 publishes served. But see `overload` above. Relayed work and slow lines were not tried. |
| P12 | held | At 5,000 messages a second, checkpoints were 0.005% of the bytes. |
| P13 | held | A non-signer that publishes without end is refused, also while its links flap. |
| P14 | **broken** | At round trips of 600 ms, one of four new relays heard `429` for three of its first publishes. No honest link was throttled or blamed under load. |
| P15 | **broken** | *Known:* strangers that serve under ever new keys can use up the pool, and many invited takers the gifts. Here throwaway identities got 1.7% of the work. |
| P16 | not tried | The largest network had about 80 nodes. |
| P17 | held | Each message that was served was compared with what was sent. |
| P18 | held | Also for a retry after a restore, and after a first start on a full disk. But see P19. |
| P19 | **broken** | A retry is doubled, once unsigned, if a rollback to 0.1.0 leaves `signs-since` behind, which the manual warns of. No retry under load was doubled. |
| P20 | held | Over HTTP, and now through both clients. |
| P21 | held | Writers under load kept their order, and so did a program that publishes both over HTTP and through the TypeScript client. |
| P22 | held | Every page under load. |
| P23 | **broken** | *Known:* pages lack what restored stores hand over very slowly, or what a liar hides beside a restored disk. No page backward had a hole here. |
| P24 | **broken** | **New.** In two runs [a cursor skipped acknowledged retries](#what-is-new) for good, as a partition healed. |
| P25 | held | Retentions of 60 s and less: also for a retried message, an unreachable chapter and a suspended machine. |
| P26 | **broken** | With a retention of 20 s, a stream that stayed open on a quiet topic hears `expired` when it resumes. *Known* too: a liar's partial page can cause it. |
| P27 | **broken** | *Known:* a stream can miss what restored stores acknowledged while they were voted out, and a failed publish that history has. No open stream here missed an acknowledged message. |
| P28 | held | No resumed stream skipped a message under load. One that resumes from a cursor of P24 was not tried. |
| P29 | **broken** | *Known:* a publish that comes later than a stream remembers ends it, and IRC may show it twice. A retry after a stop of 14 minutes no longer does, and no stream under load gave one twice. |
| P30 | held | In partitions a message was at most 13 s late with no notice, and 39 s while half the nodes ran 4ed7657. Streams that full stores held up for minutes said so. |
| P31 | held | In ten faults on a quiet network, the last message came at most 1.5 s after the fault's end. No stream was silently late for a minute. |
| P32 | **broken** | **New.** Both skips of P24 were on topics with chapters. *Known* too: a partial page over chapters can be incomplete though three keepers run. |
| P33 | held | One topic that outgrew its stores took every publish, and was read whole by pages, a stream and IRC's `BEFORE`. But see P68. |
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
| P44 | held | No request to a running node took over 10 s. |
| P45 | **broken** | P14's `429` names a debt that is not there. *Known* too: so does one whose neighbours mostly lie. |
| P46 | **broken** | After a join and a power cut, six full stores stayed unready to the end of the run. Stores are also unready for moments while large ones take their places. So were two small ones, once, over 20 s after a leave. |
| P47 | **broken** | Three sound keepers refuse all publishes if one was fenced. Whole pages are refused if a store dies while a fellow refills its disk. |
| P48 | **broken** | With chapters of 2 MB a page's p99 was 2.5 s, and `slow_chapter_pages.py` fails. |
| P49 | held | Under a flood every request was answered, and a user past their rate slowed no other. The factors were not measured. |
| P50 | **broken** | As P46 and P52. And after a power cut, a group waits for a store whose disk takes no write at all. No node stopped by itself. |
| P51 | **broken** | *Known:* a disk that is a moment old, or rolled back to before the third store, is not noticed. Empty, old and damaged disks gave no hole here. |
| P52 | **broken** | Three of four stores that were stopped cleanly wait for a dead one. So do stores that upgrade from 0.1.0 beside one, and a store whose fellow dies during its refill. |
| P53 | **broken** | If three of six stores die and two operators are left, `give-up` succeeds and nothing is served. *Known* too: among full stores it may not bring pages back. It ended the other waits. |
| P54 | **broken** | *Known:* as P2 and P27, and a store that was voted out can be listed again. Here joins, leaves, votes and revocations lost and hid nothing. Among nearly full stores, some leaves had not ended after 45 s. |
| P55 | held | Twins among 3 to 12 stores, also across partitions. |
| P56 | held | An hour ahead, and 40 days either way. |
| P57 | **broken** | As P46. And a store whose disk refuses even overwrites does not start. One full file system no longer stops the upgrade. Nothing was evicted. |
| P58 | held | Full, hung and failing disks and awaited stores were named. A wrong clock and a restored backup are warnings. |
| P59 | not tried | It takes a modified node. |
| P60 | **broken** | *Known:* one modified keeper can make a topic unreadable, hide a message beside a restored disk, or delay one while a second keeper is dead. |
| P61 | **broken** | *Known:* a listed store can bring in what a revoked operator signs. One serial admitted four keys and one store, and a revocation ended them. |
| P62 | not tried | It takes a modified node. The reproductions with stock peers pass. |
| P63 | held | No token or key in a log, and no topic in the proxy's. The web pages and terminals were not tried. |
| P64 | held | A spot check of the calls. |
| P65 | **broken** | A restore revives an admin token that was replaced before the upgrade. *Known* too: so does a disk that is rolled back whole, for any token. |
| P66 | **broken** | *Known:* a guest's user can lock out its other users, if the host's other guests have taken much. Tries in an outage no longer do. |
| P67 | held | Blocked topics, by SIGHUP, and blocked origins in IRC's history. |
| P68 | **broken** | **New.** [`CHATHISTORY AFTER` did not get through a fast topic](#what-is-new) in time. *Known* too: it can skip a message on a topic with chapters. Both clients drop repeats at 4,500 messages a second. |
| P69 | held | From both releases: messages, checkpoints, users, cursors and keys, and upgrades under load. But see P19 and P52. |
| P70 | held | Another network's or store's folder stops the start. Networks were set up by the documented commands. Bad configs were not tried. |

## Scripts that still fail, but whose case has changed

| case | now |
|---|---|
| a revocation through a node whose disk hangs | The command fails and says why. It used to confirm. |
| an IRC message that was refused but stored | Its sender's channel still lacks it, but a notice says that others may see it. |
| an IRC message that was throttled but stored | The refusal now says that it may have been stored. |
| resumed streams that have gone quiet | They still hold their memory after 7 minutes. The manual now says 20 to 40, which nobody waited for. |
| a chat channel of large messages on a slow line | It shows 4 of 15. Scrolling up for the rest was not tried. |
| a second upgrade after a rollback that left `known-stores` | It still waits for a store that is gone, until `give-up`. The manual says to leave no such file. |
| a fifth relay from copies of one invitation | It is still cut off, and its status names the remedy. |

## The runs

Unless `--links` says otherwise, links have 40 ms round trips and 2% loss. The last column is what the checker flagged. Many runs shared the machine at a time.

| seed | options and faults | acknowledged | flagged |
|---|---|---|---|
| 3680001 | `--stores 36 --relays 6 --founders 3 --rate 40 --poll 2 --gap 6 --chapters 150kB --cheats freeloader kill2 island half wipe2 allpower join leave` | 11,815 | none |
| 3680002 | `--old 4ed7657 --chapters 150kB --stores 8 --rate 40 --gap 6 upgrade wipe2 cut allpower` | 7,444 | none |
| 3680003 | `--old a06651c --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 40 --gap 6 upgrade wipe2 cut allpower` | 6,859 | none |
| 3680004 | `--links default --stores 7 --relays 2 --sizes 20MB,… --set 'ledger.allowances = false' --rate 30 --bytes 1500 --gap 5 fill calm joinsmall allpower` | 6,095 | P1, P30, P46, P48, P50. The stores filled up, and six stayed unready |
| 3680005 | `--chapters 64kB --stores 10 --cells 4 --rate 40 chaos` | 10,568 | none |
| 3680006 | `--volatile --chapters 100kB --stores 8 --rate 40 --gap 6 allpower blackouts crashpower leavepower wipepower allpower_lose2 deadpower` | 9,902 | none |
| 3680007 | `--chapters 200kB --cells 4 --short 10s --rate 40 --gap 6 --cheats freeloader,liar island allkill oneway allstop half quietheal` | 10,142 | none |
| 3680008 | `--retention 60 --chapters 100kB --stores 8 --rate 40 --gap 6 calm kill2 wipe2 half idle join` | 9,194 | none |
| 3680009 | `--chapters 64kB --stores 8 --rate 40 --gap 6 behind_power ahead wild minutes driftbehind behind:wipe2` | 12,216 | none |
| 3680010 | `--stores 4 --relays 3 --rate 40 --gap 6 deadstop kill1 deadpower twin oldstopped` | 12,070 | P50. Three of four waited for the dead one |
| 3680011 | `--stores 9 --chapters 100kB --rate 40 --gap 6 --set 'store.vote_out_after = "15s"' longhalf destroy return kill3` | 12,101 | none |
| 3680012 | `--chapters 100kB --stores 9 --rate 40 --gap 6 comeback calloff move giveup leaveearly revoke twin` | 14,240 | none |
| 3680013 | `--chapters 64kB --stores 7 --rate 40 --gap 5 slowsync4 eiosync hangsync eioread full damage` | 10,830 | none |
| 3680014 | `--stores 3 --relays 3 --cells 2 --rate 40 --gap 6 kill1 oldstopped twin join leave joincut allpower` | 10,548 | none |
| 3680015 | `--chapters 64kB --stores 9 --rate 40 --gap 5 susp3 susparc susprelays suspmix` | 13,253 | none |
| 3680016 | `--chapters 2MB --stores 8 --rate 12 --bytes 15000 --topics 30 --gap 6 kill2 cut old2 join calm` | 5,237 | P48. Pages |
| 3680017 | `--links default --stores 7 --rate 40 --gap 6 kill2 allpower wipe2 pause3 deadstop join old2 leave allstop` | 10,003 | none |
| 3680018 | `--old 4ed7657 --chapters 100kB --stores 9 --founders 3 --rate 40 --gap 6 --set 'store.vote_out_after = "15s"' join leave revoke upgradeslow kill2 allpower` | 7,575 | none |
| 3680019 | `--old a06651c --chapters 100kB --stores 7 --founders 3 --rate 40 --gap 6 leave upgradedead old2 join allstop` | 8,742 | P50. A store was dead at the upgrade |
| 3680020 | `--old 4ed7657 --volatile --chapters 100kB --stores 8 --rate 40 --gap 6 calm upgradepower leave old2` | 7,336 | none |
| 3680021 | `--chapters 150kB --stores 12 --cells 4 --relays 4 --rate 40 --gap 6 --cheats taker,non_signer,minimal_server mesh flap cutwipe joincut leave_crash` | 16,614 | P48. Publishes, 0.57 s, while the recorder itself lagged by 0.5 s |
| 3680022 | `--chapters 100kB --sizes 100GB,60GB,20GB,20GB,5GB --stores 8 --founders 3 --rate 40 --gap 6 joinbig wipe2 leave cut old2` | 10,192 | none |
| 3680023 | `--chapters 100kB --stores 7 --gap 6 --rate 40 turnover wipeall` | 6,847 | none |
| 3680024 | `--chapters 64kB --stores 12 --cells 4 --relays 4 --rate 40 --gap 6 arcpower wipe2 arcpower twin+mesh` | 11,204 | none |
| 3680025 | `--chapters 100kB --stores 7 --rate 40 --gap 6 guests newisland successor torelay` | 11,389 | P45. One emptied, cut-off store said that it knew of fewer than three, which was true |
| 3680026 | `--chapters 100kB --stores 7 --rate 40 --gap 6 tothree calm tonine manyjoin revoke2` | 10,230 | none |
| 3680027 | `--links default --stores 7 --rate 40 --gap 6 deadjoinstop deadleavepower deadwipepower` | 14,099 | none |
| 3680028 | `--volatile --stores 3 --relays 2 --sizes 40MB,… --set 'ledger.allowances = false' --rate 30 --gap 5 fill joinsmall shedpower fill joinsmall wipe2 leavenew` | 11,464 | P1. The stores filled up, and freed what they had handed over. P46: two health checks |
| 3680029 | `--chapters 200kB --stores 8 --rate 30 --gap 6 burst burst+kill2 burst+cut` | 25,996 | P48. Publishes, 0.37 s, while the recorder itself lagged by 0.5 s |
| 3680030 | `--chapters 100kB --stores 8 --rate 40 --gap 6 behind:join ahead:old2 ahead:leave behind:half` | 10,532 | none |
| 3680031 | `--stores 6 --chapters 64kB --rate 40 --gap 5 --set 'store.vote_out_after = "15s"' guestrevoke suspvote suspturn suspwipe` | 12,674 | none |
| 3680032 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 6 half island+join cut leave half` | 12,022 | **P24.** One message |
| 3680033 | `--stores 66 --relays 14 --founders 3 --crowd 20 --poll 4 --rate 30 --gap 8 --chapters 300kB crowdkill grow crowdcut wipe2 shrink old2 tenth` | 10,719 | none |
| 3680034 | `--volatile --chapters 64kB --stores 7 --sizes 100GB,20GB,60GB --rate 40 chaos+joins` | 10,548 | P46, just after the start, while large stores took their places. P48: deliveries, 0.75 s |
| 3680035 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --set 'store.vote_out_after = "15s"' chaos longhalf+join` | 14,738 | none |
| 3680036 | `--stores 5 --cells 2 --rate 40 chaos stop2start` | 12,871 | none |
| 3680037 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,840 | none |
| 3680038 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,334 | none |
| 3680039 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,698 | none |
| 3680040 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 10,210 | none |
| 3680041 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 8,946 | none |
| 3680042 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 10,192 | none |
| 3680043 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,759 | none |
| 3680044 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 10,368 | none |
| 3680045 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,729 | **P24.** Six messages |
| 3680046 | `--chapters 64kB --stores 9 --cells 4 --rate 40 --gap 3 half leave half half half` | 9,375 | none |
