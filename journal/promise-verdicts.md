# Verdicts on the promises

**At commit e089ff1, 35 of the [70 promises](promises.md) held, 31 are broken and 4 were not tried.** At 318d76f those were 34, 32 and 4.
No run lost an acknowledged message within its retention, or gave a page with a hole.

A promise is broken if any one case breaks it. *Known* means that the verdict rests on a test which is expected to fail, and which was not run here: 14 do.
Every other case was run on the unchanged program, with each node as its own process. P11, P15 and P32 held before, and are broken now only because such tests are counted against them.

| what ran | result |
|---|---|
| [44 runs](#the-runs) under load, on 3 to 69 stores, with fresh seeds | 1,134,722 requests, 650,926 acknowledged messages, 319,684 pages, 1,515,525 live deliveries and 17,177 checkpoints. A fault in the recorder cut two short. |
| the 70 reproductions of the bugs of 4ed7657 | 67 pass. `clean_stop_waits.py`, which passed at 318d76f, `fenced_store_returns.py` and `slow_chapter_pages.py` fail. Three had to be started again from the right folder. |
| 30 cases of `tools/check` | All but one pass. In `a_minimal_server_reads_without_end` a store sent 112 MB, where 110 are allowed, while the machine was overloaded. Four more runs did not repeat it, and the cause is not known. |
| the scripts of bugs that were found since 4ed7657 | Those that still break a promise are in the table. Three were not run: a browser's crash, three flipped bits, and many different publishes in an outage. |

| | verdict | how |
|---|---|---|
| P1 | held | A key that is reused with a chosen payload now gets `400`. Under load a named copy was missing only among full stores, which free what they have handed over. |
| P2 | held | Under load every message was on three disks. So it was after a fellow had been full, and after an upgrade beside revoked stores. |
| P3 | **broken** | *Known:* a lying keeper can hide a message beside a restored disk, or block a topic by naming chapters. No run lost one. |
| P4 | held | Clocks 40 days behind and ahead, and one store with a retention of 10 s. Nobody waited 30 days. |
| P5 | **broken** | *Known:* a departed stranger's debt is forgotten once many others owe more. No checkpoint rolled back under load. |
| P6 | held | Empty, old and damaged disks, under load. |
| P7 | held | Each checkpoint that a node showed was verified, and each balance worked out from it. |
| P8 | **broken** | *Known:* a node on an old disk takes over 10 s if many partners stay dead. After every heal under load, both ends agreed in time. |
| P9 | held | Freeloaders, liars and non-signers heard `over_quota` in time, also under overload. |
| P10 | held | A freeloader's and a liar's streams ended with `over_quota`. |
| P11 | **broken** | *Known:* a creditor does not go first between two relays, nor on an undeclared slow line. Here one had all 1,900 publishes served beside a flood. |
| P12 | held | At 5,000 messages a second, checkpoints were 0.004% of the bytes. |
| P13 | held | A non-signer that publishes without end is cut off, also while its links flap. |
| P14 | held | No honest link was throttled or blamed under load. |
| P15 | **broken** | *Known:* strangers that serve can shut other strangers out, and many invited takers can use up the gifts. Here throwaway identities got 1.9% of the work. |
| P16 | not tried | The largest network had about 80 nodes. |
| P17 | held | Each message that was served was compared with what was sent. |
| P18 | held | Also for a retry after a restore, and after a first start on a full disk. |
| P19 | **broken** | A new user with a revoked one's name gets `400` for that one's key. A retry is doubled if a rollback to 0.1.0 leaves `signs-since` behind, which the manual now warns of. |
| P20 | **broken** | Both clients fail such a publish for good, though the clock is put right. Over HTTP it works. |
| P21 | **broken** | A busy program that publishes both over HTTP and through the TypeScript client had 11 of 12 pairs swapped, by about 6 ms. Writers under load kept their order. |
| P22 | held | Every page under load. |
| P23 | **broken** | *Known:* pages lack what an island of restored stores hands over very slowly, or what a liar hides beside a restored disk. No page here had a hole. |
| P24 | **broken** | As P25. *Known* too: a cursor can skip a retry after three disks are lost. The skip after disks were replaced one at a time is gone. |
| P25 | **broken** | With a retention of 60 s, a retried message expired by its first try, and for 25 s a cursor skipped it without `expired`. |
| P26 | **broken** | A stream that stayed open on a topic that was quiet for a whole retention hears `expired` when it resumes. Wrong clocks under load caused none. |
| P27 | **broken** | *Known:* a publish that was never acknowledged can appear in history and on no stream. No open stream missed an acknowledged message. |
| P28 | **broken** | *Known:* a resumed stream has the cursors of P24 and P25. None skipped a message under load. |
| P29 | **broken** | A retry after its node was stopped for 14 minutes ends other nodes' streams, and IRC shows the message twice. No stream under load gave one twice. |
| P30 | held | In partitions a message was at most 11 s late with no notice. Streams that full stores held up for minutes said so. |
| P31 | held | In ten faults on a quiet network, the last message came at most 4.9 s after the fault's end. No stream was silently late for a minute. |
| P32 | **broken** | *Known:* a keeper that falsely says that a chapter has closed can make a cursor miss a message. With honest nodes, chapters of 64 kB to 2 MB hid nothing. |
| P33 | held | One topic that outgrew its stores was read whole by pages, a stream and IRC. |
| P34 | held | Stores of 5 to 100 GB took places under load, and hid nothing. The proportions were not measured. |
| P35 | held | Balances follow from checkpoints, and a liar is cut off. The prices were not measured. |
| P36 | held | An exported checkpoint verifies offline, and an altered one does not. |
| P37 | held | Freeloaders were throttled and cut off. |
| P38 | held | A freeloader and a liar stayed cut off, through partitions and restarts of all nodes. |
| P39 | held | A taker was throttled, then refused, through a stop, a kill and a power cut. Others were served. |
| P40 | **broken** | *Known:* a taker fills over 5% of a small disk through repair. Here it got 2.5% of a disk, and 0.9% of the traffic budgets. See also the failed case above. |
| P41 | held | Disk, traffic and uplink, measured from outside. Upkeep comes on top of the traffic budget. |
| P42 | not tried | It is a property of the design, which no client can see. |
| P43 | **broken** | *Known:* a modified store passes its audits by fetching from a fellow. One that only discards was caught. |
| P44 | held | No request to a running node took over 10 s. |
| P45 | **broken** | In P57's upgrade, refusals say that a store is down, though it runs. The README does not list that. |
| P46 | **broken** | After a join and a power cut, full stores stayed unready to the end of both runs, and streams stayed interrupted, which the README does not say. Stores are also unready for some seconds while large ones take their places. With room, calm times refused nothing. |
| P47 | **broken** | Three sound keepers refuse all publishes if one was fenced. Whole pages are refused if a store dies while a fellow refills its disk. |
| P48 | **broken** | With chapters of 2 MB a page's p99 was 2.5 s, and `slow_chapter_pages.py` fails. |
| P49 | held | Under a flood every request was answered, and a user past their rate slowed no other. The factors were not measured. |
| P50 | **broken** | As P46 and P52. Otherwise stores served 3 to 5 s after a power cut. No node stopped by itself. |
| P51 | **broken** | *Known:* a disk that is a moment old, or rolled back to before the third store, is not noticed. Empty, old and damaged disks gave no hole here. |
| P52 | **broken** | Three of four stores that were stopped cleanly wait for a dead one. So does a store that loses its disk just after a fellow died, or whose fellow dies during its refill. |
| P53 | held | `give-up` ended each wait in which it was tried, also with two of four stores lost. |
| P54 | held | Joins, leaves, votes and revocations lost and hid nothing, also among full stores. |
| P55 | held | Twins among 3 to 12 stores, also across partitions. |
| P56 | held | An hour ahead, and 40 days either way. An hour behind is allowed, and is not refused. |
| P57 | **broken** | As P46. And one full file system among five stops every topic at the upgrade from 0.1.0, until it has room. Only the changelog warns of that. Nothing was evicted. |
| P58 | held | Full, hung and failing disks and awaited stores were named. A node that its neighbours have cut off still says `200`. |
| P59 | not tried | It takes a modified node. |
| P60 | **broken** | *Known:* one modified keeper can delay a message, make a topic unreadable, or hide a message beside a restored disk. |
| P61 | **broken** | *Known:* a listed store can bring in what a revoked operator signs. One serial admitted four keys and one store, and a revocation ended them. One that no disk has saved is now refused. |
| P62 | not tried | It takes a modified node. The reproductions with stock peers pass. |
| P63 | held | No admin token in a log, no topic in the proxy's, and no escape on a terminal. The web pages were not tried. |
| P64 | held | A spot check of the calls. |
| P65 | **broken** | A restore revives an admin token that was replaced before the upgrade. *Known* too: so does a disk that is rolled back whole, for any token. |
| P66 | **broken** | One user's tries in an outage spend the node's traffic, and all its users are refused. Idle resumed streams keep their memory. |
| P67 | held | Blocked topics, by SIGHUP, and blocked origins in IRC's history. |
| P68 | **broken** | `CHATHISTORY AFTER` a time skips messages. And see P20, P21 and P29. Both clients now drop repeats at 4,500 messages a second. |
| P69 | held | From both releases: messages, checkpoints, users, cursors and keys, and upgrades under load. But see P19 and P57. |
| P70 | held | Bad configs, and another network's or store's folder, stop the start. The earlier releases refuse the new data. Networks were set up by the documented commands. |

## Scripts that still fail, but whose case has changed

| case | now |
|---|---|
| a revocation through a node whose disk hangs | The command fails and says why. It used to confirm. |
| an IRC message that was refused but stored | Its sender's channel still lacks it, but a notice says that others may see it. |
| a chat channel of large messages on a slow line | It shows 4 of 15, and the rest once the reader scrolls up. |
| a second upgrade after a rollback that left `known-stores` | It still waits for a store that is gone. The manual now says to remove that file, and then it passes. |
| a fifth relay from copies of one invitation | It is still cut off, and its status now names the remedy. |

## The runs

Unless `--links` says otherwise, links have 40 ms round trips and 2% loss. The last column is what the checker flagged.

| seed | options and faults | acknowledged | flagged |
|---|---|---|---|
| 890001 | `--old 4ed7657 --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 60 upgrade wipe2 cut allpower` | 11,393 | P46. Before the upgrade, while large stores took their places |
| 890002 | `--old a06651c --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 60 upgrade wipe2 cut allpower` | 10,269 | none |
| 890003 | `--links default --stores 7 --rate 60 kill2 allpower wipe2 pause3 deadstop join old2 leave allstop` | 19,277 | none |
| 890004 | `--stores 36 --relays 6 --founders 3 --rate 50 --poll 2 --chapters 150kB --cheats freeloader kill2 island half wipe2 allpower join leave` | 15,755 | none |
| 890005 | `--chapters 64kB --stores 10 --cells 4 --rate 60 chaos` | 15,826 | none |
| 890006 | `--chapters 100kB --cells 2 --rate 60 behind calm ahead calm kill2` | 15,508 | none |
| 890007 | `--chapters 200kB --cells 4 --short 10s --rate 60 --cheats freeloader,liar island allkill oneway allstop half allpower quietheal` | 16,992 | none |
| 890008 | `--volatile --chapters 100kB --stores 8 --rate 80 --gap 6 allpower blackouts crashpower leavepower wipepower allpower_lose2 join+blackouts deadpower` | 20,248 | none |
| 890009 | `--chapters 100kB --sizes 100GB,60GB,20GB,20GB,5GB --stores 8 --founders 3 --rate 60 joinbig wipe2 leave cut old2 twin allpower_lose2` | 22,127 | P46. Just after the start, while large stores took their places |
| 890010 | `--stores 4 --relays 3 --rate 50 deadstop kill1 deadpower twin island oldstopped` | 20,301 | P50. Three of four waited for the dead one |
| 890011 | `--chapters 100kB --stores 9 --rate 50 comeback calloff move giveup leaveearly comeback+kill1 move+cut calloff+flap` | 20,258 | none |
| 890012 | `--chapters 150kB --stores 12 --cells 4 --relays 4 --rate 50 --cheats taker,non_signer,minimal_server mesh flap cutwipe full damage joincut leave_crash revoke` | 29,932 | none |
| 890013 | `--stores 9 --chapters 100kB --rate 50 --set 'store.vote_out_after = "15s"' longhalf destroy deadpower longhalf+join kill3` | 20,804 | none |
| 890014 | `--retention 60 --chapters 100kB --stores 8 --rate 50 calm kill2 wipe2 half idle join` | 13,476 | none |
| 890015 | `--links default --stores 7 --rate 40 deadjoinstop deadjoinpower deadleavepower deadwipepower` | 18,528 | none |
| 890016 | `--chapters 64kB --stores 8 --rate 50 behind_power weekbehind ahead_power wild minutes driftbehind` | 16,239 | none |
| 890017 | `--stores 3 --relays 3 --cells 2 --rate 50 kill1 oldstopped twin join leave joincut allpower island` | 18,271 | none |
| 890018 | `--chapters 100kB --stores 7 --gap 6 --rate 50 turnover wipeall` | 8,011 | none |
| 890101 | `--old 4ed7657 --chapters 100kB --stores 9 --founders 3 --rate 50 --gap 6 --set 'store.vote_out_after = "15s"' join leave revoke destroy upgradeslow kill2 return allpower` | 15,797 | none. Streams on nodes of the old release were silently late while the halves were apart |
| 890102 | `--chapters 100kB --stores 7 --rate 50 --gap 6 tothree calm tonine manyjoin revoke2` | 11,992 | none |
| 890104 | `--chapters 100kB --stores 8 --rate 50 --gap 6 --set 'store.vote_out_after = "15s"' return returndead stop2start return+join` | 21,699 | none |
| 890105 | `--old a06651c --chapters 100kB --stores 7 --founders 3 --rate 50 --gap 6 leave upgradedead old2 join allstop` | 10,882 | P50. A store was dead at the upgrade |
| 890106 | `--old 4ed7657 --volatile --chapters 100kB --stores 8 --rate 50 --gap 6 --sizes 80GB,40GB calm upgradepower leave old2` | 8,482 | P46. Before the upgrade, while large stores took their places |
| 890112 | `--volatile --stores 3 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall joinsmall shedpower fill shedpower joinsmall wipe2 leavenew old2` | 16,304 | P1. The stores filled up, and freed what they had handed over |
| 890113 | `--links default --stores 5 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall shedpower fill joinsmall+kill1 leavenew fill joinsmall oldstopped allpower` | 17,263 | P1. The stores filled up, and freed what they had handed over |
| 890114 | `--chapters 100kB --stores 7 --rate 50 --gap 6 guests guests` | 10,879 | none |
| 890115 | `--chapters 64kB --stores 12 --cells 4 --relays 4 --rate 40 arcpower wipe2 arcpower twin+mesh` | 12,320 | none |
| 890116 | `--volatile --chapters 64kB --stores 7 --sizes 100GB,20GB,60GB --rate 50 chaos+joins` | 12,564 | P46. Just after the start, while large stores took their places |
| 890117 | `--chapters 200kB --stores 8 --rate 40 burst burst+kill2 burst+cut burst+wipe2` | 39,026 | none |
| 890118 | `--chapters 100kB --stores 8 --rate 40 behind:wipe2 behind:join ahead:old2 ahead:leave behind:half` | 14,358 | none |
| 890119 | `--chapters 64kB --stores 6 --rate 60 chaos+minutes pauseall mesh+kill1` | 3,811 | P44. Cut short: the recorder started one node twice, and then stopped all |
| 890120 | `--chapters 2MB --stores 8 --rate 20 --bytes 15000 --topics 30 kill2 cut old2 join calm` | 7,438 | P48 |
| 890121 | `--stores 66 --relays 14 --founders 3 --crowd 20 --poll 4 --rate 30 --gap 8 --chapters 300kB crowdkill grow crowdcut wipe2 shrink old2 tenth allpower` | 10,117 | P44. Three connections were refused by nodes that were still starting |
| 890122 | `--retention 120 --chapters 64kB --stores 9 --rate 40 calm rest wipe2 leave join old2 calm` | 27,573 | none |
| 890123 | `--volatile --stores 5 --cells 2 --rate 40 chaos+joins calm stop2start` | 15,443 | none |
| 890124 | `--chapters 64kB --stores 9 --cells 4 --rate 40 twin+kill1 twin+join successor+kill1 tothree+flap tonine+mesh` | 1,241 | P44. Cut short: the recorder killed a store that it was copying, and then stopped all |
| 890125 | `--links default --stores 8 --relays 2 --sizes 20MB,… --rate 30 --bytes 1500 --gap 5 --set 'ledger.allowances = false' fill calm oldstopped` | 6,834 | P46. The stores filled up |
| 890126 | `--links default --stores 7 --relays 2 --sizes 20MB,… --rate 30 --bytes 1500 --gap 5 --set 'ledger.allowances = false' fill calm joinsmall allpower` | 6,348 | P1, P30, P46, P50. The stores filled up, and five stayed unready |
| 890201 | `--chapters 100kB --stores 7 --rate 50 --gap 6 newisland successor torelay` | 9,252 | P45. One emptied, cut-off store said that it knew of fewer than three, which was true |
| 890202 | `--retention 60 --chapters 64kB --stores 9 --cells 4 --rate 40 --gap 6 half island+join cut leave half` | 13,136 | none |
| 890203 | `--chapters 64kB --stores 8 --rate 50 --gap 6 joincut cut+join half+join cutwipe island` | 14,958 | none |
| 890204 | `--chapters 64kB --stores 6 --rate 60 chaos pauseall` | 15,084 | none |
| 890205 | `--volatile --stores 4 --relays 2 --rate 50 --gap 6 allpower oldstopped join leave wipepower kill1` | 9,401 | none |
| 890206 | `--links default --stores 7 --relays 2 --sizes 20MB,… --rate 30 --bytes 1500 --gap 5 --set 'ledger.allowances = false' fill calm joinsmall allpower` | 5,509 | P1, P30, P46, P50. The stores filled up, and seven stayed unready |
