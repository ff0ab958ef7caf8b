# Verdicts on the promises

**At commit 318d76f, 34 of the [70 promises](promises.md) held, 32 are broken and 4 were not tried.** Later fixes have not been checked.
No acknowledged message was lost under random faults. Scripted faults did lose some: see P2 and P3.

A promise is broken if any one case breaks it. *Known* means that the project has a test which is expected to fail, and *reported* that another check showed it. Neither was run here.
Every other case was run on the unchanged program, with each node as its own process.

| what ran | result |
|---|---|
| [42 runs](#the-runs) under load, on 3 to 69 stores, all but one with a fresh seed | 1,239,199 requests, 710,404 acknowledged messages, 354,331 pages, 1,638,758 live deliveries and 18,821 checkpoints |
| the 70 reproductions of the bugs of 4ed7657 | 67 pass. `fenced_store_returns.py` and `slow_chapter_pages.py` fail. `island_of_empty_stores.py --old` missed its set-up, and passed when a second run reached it. |
| 13 cases of `tools/check` | 12 pass. `a_store_starts_on_another_networks_folder` fails in its own set-up, and so shows nothing. |
| scripts for single promises | in the table |

| | verdict | how |
|---|---|---|
| P1 | **broken** | A key that is reused with a payload chosen to match a 4-byte digest gets `201` for a message that no store has. Under load, every named copy was on its disk unless a store over 80% full had handed it over. |
| P2 | **broken** | After a fellow was full, repair stops at two copies and says that it is done. Under load every message was on three disks. |
| P3 | **broken** | In P2's case two more lost disks lose 50 of 50 messages. A revocation among full stores leaves 35 of 64 topics refused. |
| P4 | held | Clocks 40 days behind and ahead, and one store with a retention of 10 s. Nobody waited 30 days. |
| P5 | **broken** | *Known:* a departed stranger's debt is forgotten once many others owe more. No checkpoint rolled back under load. |
| P6 | held | Empty, old and damaged disks, under load. |
| P7 | held | Each checkpoint that a node showed was verified, and each balance worked out from it. |
| P8 | **broken** | *Known:* a node on an old disk takes over 10 s if many partners stay dead. After every heal under load, both ends agreed in time. |
| P9 | held | Freeloaders, liars and non-signers heard `over_quota` in time, also under overload. |
| P10 | held | A freeloader's and a liar's streams ended with `over_quota`. |
| P11 | held | A creditor had all 1,900 publishes served beside a flood of 5.5 times the capacity. Relayed work and slow lines were not tried. |
| P12 | held | At 5,000 messages a second, checkpoints were 0.004% of the bytes. |
| P13 | held | A non-signer that publishes without end is cut off, also while its links flap. |
| P14 | held | No honest link was throttled or blamed in any run under load, nor a store that refilled its disk for 26 minutes. |
| P15 | held | 120 throwaway identities got 1.8% of the work. Ones that serve their probes were not tried. |
| P16 | not tried | The largest network had about 80 nodes. |
| P17 | held | Each message that was served was compared with what was sent. |
| P18 | **broken** | On a network founded by 0.1.0, a retry after a restore from an older backup is stored unverified. |
| P19 | **broken** | That retry is a second message. And see P1. Keys survived power cuts, wrong clocks and both upgrades. |
| P20 | held | On a store and on a relay, with clocks an hour ahead and 40 days off. |
| P21 | **broken** | *Reported:* through the TypeScript client, a busy program's later message can be stamped first. Writers over HTTP and the WebSocket kept their order. |
| P22 | held | Every page under load. A page over chapters may be short, with `more`, though its messages are small. |
| P23 | **broken** | After one passing read error, later damage in that segment is not counted, and a complete page lacks a message. And see P2. No page under load had a hole. |
| P24 | **broken** | A cursor skips for good a retry whose first try had failed, once disks have been replaced. And see P25. In two runs among full stores, one cursor was refused for minutes, until the run ended. That has no script yet. |
| P25 | **broken** | A message whose first try failed expires by that date, so a later cursor skips it and does not say `expired`. The window is under 10 minutes. |
| P26 | **broken** | After all clocks were 40 days behind, one stream and two readers in the midst of history heard `expired` in vain. No page after the end of history did. |
| P27 | **broken** | *Known:* a failed publish can appear in a closed chapter but on no stream. No open stream missed an acknowledged message under load. |
| P28 | **broken** | As P24 and P25, for a resumed stream. |
| P29 | held | No stream under load gave a message twice. |
| P30 | **broken** | In partitions, streams on networks with chapters were up to 37 s late with no notice. |
| P31 | held | In ten faults on a quiet network, the last message came at most 3.1 s after the fault's end. No stream was silently late for a minute. |
| P32 | held | Chapters of 64 kB to 2 MB, under all faults. For their speed see P48. |
| P33 | held | One topic of 100 MB on 14 stores of 40 MB was read whole by pages, a stream and IRC. |
| P34 | held | Stores of 5 to 100 GB took places under load, and hid nothing. The proportions were not measured. |
| P35 | held | Balances follow from checkpoints, and a liar is cut off. The prices were not measured. |
| P36 | held | An exported checkpoint verifies offline, and an altered one does not. |
| P37 | held | Freeloaders were throttled and cut off. |
| P38 | held | Once a freeloader and a liar were cut off, 50 of their next 6,900 publishes were served, through partitions and three restarts of all nodes. |
| P39 | held | A taker was throttled, then refused, through a stop, a kill and a power cut. Others were served. |
| P40 | **broken** | *Known:* a taker fills over 5% of a small disk through repair. Here it got 2.4% of a disk, and 0.9% of the traffic budgets. |
| P41 | held | Disk, traffic and uplink, measured from outside. Upkeep comes on top of the traffic budget. |
| P42 | not tried | It is a property of the design, which no client can see. |
| P43 | **broken** | *Known:* a modified store passes its audits by fetching from a fellow. One that only discards was caught. |
| P44 | held | No request to a running node took over 10 s. |
| P45 | **broken** | With every store up but full, pages are refused with "two of the topic's keepers do not answer", or with a "retry shortly" that no retry helps. |
| P46 | **broken** | After stores are added to full ones, one or two stay at 99% and `503` for good. With room, calm times refused under 0.1%. |
| P47 | **broken** | Whole pages are refused while two of five keepers are down. `fenced_store_returns.py` fails: three sound keepers refuse all publishes. |
| P48 | **broken** | With chapters of 2 MB a page's p99 was 2.8 s, and `slow_chapter_pages.py` fails. |
| P49 | held | Under a flood every request was answered, and a user past their rate slowed no other. The factors were not measured. |
| P50 | **broken** | A full store that loses power stays unready (P46). With room, stores served 3 to 5 s after a power cut, or 8 s with 80 nodes on six cores. No node stopped by itself. |
| P51 | **broken** | As P2 and P23. |
| P52 | **broken** | *Known:* three of four stores that were stopped cleanly and rebooted wait for a dead one. Here stores waited for a dead one only at the upgrade from 0.1.0, as the changelog says. |
| P53 | **broken** | With two of four stores lost, the documented replacement and `give-up` do not end the outage. |
| P54 | **broken** | As P3: a revocation among full stores hides messages. A leave among them did not end in 90 s. With room, joins, leaves, votes and revocations lost nothing. |
| P55 | held | Twins among 3 to 9 stores, also across partitions. |
| P56 | held | An hour ahead, and 40 days either way. Up to a day behind is allowed, and is not refused. |
| P57 | **broken** | As P3 and P46. Nothing was evicted. |
| P58 | **broken** | In P53's case, health names a remedy that does not work. |
| P59 | not tried | It takes a modified node. |
| P60 | **broken** | *Known:* one modified keeper can delay a message, make a topic unreadable, or hide a message beside a lost disk. |
| P61 | **broken** | *Known:* a listed store can bring in what a revoked operator signs. One serial admitted four keys and one store, and a revocation ended them. |
| P62 | not tried | It takes a modified node. The reproductions with stock peers pass. |
| P63 | held | No token or key in a log, and no escape on a terminal. The web pages were not tried. |
| P64 | held | A spot check of the calls. |
| P65 | **broken** | *Known:* a disk that is rolled back whole revives a token. *Reported:* so does a restore, for an admin token that was replaced before the upgrade. |
| P66 | held | Rates and quotas, and the reproductions about memory. |
| P67 | held | Blocked topics, by SIGHUP, and blocked origins in IRC's history. |
| P68 | **broken** | `CHATHISTORY AFTER` one's own echo skips messages, and a sender's channel lacks a message that failed but was stored. *Reported:* both clients can give repeats. |
| P69 | held | From both releases: messages, checkpoints, users, cursors and keys, and five upgrades under load. |
| P70 | held | Bad configs, and another network's or store's folder, stop the start. The earlier releases refuse the new data. Networks were set up by the documented commands. |

## Reproductions whose set-up a fix now prevents

| script | it passes since | checked instead |
|---|---|---|
| `another_stores_folder.py` | the store does not start | The refusal names its cause. |
| `old_release_erases_new_messages.py` | the old release does not start | Both earlier releases refuse an upgraded folder. |
| `island_of_empty_stores.py`, `emptied_first_store_founds_anew.py` | the emptied stores do not serve alone | Under load, the first store lost its disk and `known-stores`, and met only three newcomers. Nothing was lost, and no page had a hole. A whole disk from before the third store is still a known issue. |

## The runs

Unless `--links` says otherwise, links have 40 ms round trips and 2% loss. The last column is what the checker flagged.

| seed | options and faults | acknowledged | flagged |
|---|---|---|---|
| 318001 | `--old 4ed7657 --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 60 upgrade wipe2 cut allpower` | 10,359 | P46. Before the upgrade, while large stores took their places |
| 318002 | `--old a06651c --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 60 upgrade wipe2 cut allpower` | 10,411 | none |
| 318003 | `--links default --stores 7 --rate 60 kill2 allpower wipe2 pause3 deadstop join old2 leave allstop` | 17,098 | none |
| 318004 | `--stores 36 --relays 6 --founders 3 --rate 50 --poll 2 --chapters 150kB --cheats freeloader kill2 island half wipe2 allpower join leave` | 16,307 | none |
| 318005 | `--chapters 64kB --stores 10 --cells 4 --rate 60 chaos` | 14,005 | none |
| 318006 | `--chapters 100kB --cells 2 --rate 60 behind calm ahead calm kill2` | 16,628 | none |
| 318007 | `--chapters 200kB --cells 4 --short 10s --rate 60 --cheats freeloader,liar island allkill oneway allstop half allpower quietheal` | 20,157 | none |
| 318008 | `--volatile --chapters 100kB --stores 8 --rate 80 --gap 6 allpower blackouts crashpower leavepower wipepower allpower_lose2 join+blackouts deadpower` | 21,253 | none |
| 318009 | `--chapters 100kB --sizes 100GB,60GB,20GB,20GB,5GB --stores 8 --founders 3 --rate 60 joinbig wipe2 leave cut old2 twin allpower_lose2` | 23,689 | P46. Just after the start, while large stores took their places |
| 318010 | `--stores 4 --relays 3 --rate 50 deadstop kill1 deadpower twin island oldstopped` | 18,901 | none |
| 318011 | `--chapters 100kB --stores 9 --rate 50 comeback calloff move giveup leaveearly comeback+kill1 move+cut calloff+flap` | 19,186 | none |
| 318012 | `--chapters 150kB --stores 12 --cells 4 --relays 4 --rate 50 --cheats taker,non_signer,minimal_server mesh flap cutwipe full damage joincut leave_crash revoke` | 27,193 | none |
| 318013 | `--stores 9 --chapters 100kB --rate 50 --set 'store.vote_out_after = "15s"' longhalf destroy deadpower longhalf+join kill3` | 18,794 | none |
| 318014 | `--retention 60 --chapters 100kB --stores 8 --rate 50 calm kill2 wipe2 half idle join` | 13,183 | P28 |
| 318015 | `--links default --stores 7 --rate 40 deadjoinstop deadjoinpower deadleavepower deadwipepower` | 20,029 | none |
| 318016 | `--chapters 64kB --stores 8 --rate 50 behind_power weekbehind ahead_power wild minutes driftbehind` | 17,387 | P26 |
| 318017 | `--stores 3 --relays 3 --cells 2 --rate 50 kill1 oldstopped twin join leave joincut allpower island` | 16,325 | none |
| 318018 | `--chapters 100kB --stores 7 --gap 6 --rate 50 turnover wipeall` | 8,218 | none |
| 318101 | `--old 4ed7657 --chapters 100kB --stores 9 --founders 3 --rate 50 --gap 6 --set 'store.vote_out_after = "15s"' join leave revoke destroy upgradeslow kill2 return allpower` | 15,309 | none |
| 318102 | `--chapters 100kB --stores 7 --rate 50 --gap 6 tothree calm tonine manyjoin revoke2` | 12,074 | none |
| 318103 | `--chapters 100kB --stores 7 --rate 50 --gap 6 guests successor torelay newisland` | 34,104 | P50, P54. The cut-off keeper still reached the three leavers, so they waited, as documented |
| 318104 | `--chapters 100kB --stores 8 --rate 50 --gap 6 --set 'store.vote_out_after = "15s"' return returndead stop2start return+join` | 21,567 | none |
| 318105 | `--old a06651c --chapters 100kB --stores 7 --founders 3 --rate 50 --gap 6 leave upgradedead old2 join allstop` | 11,991 | P50. A store was dead at the upgrade |
| 318106 | `--old 4ed7657 --volatile --chapters 100kB --stores 8 --rate 50 --gap 6 --sizes 80GB,40GB calm upgradepower leave old2` | 8,546 | P46. Before the upgrade, while large stores took their places |
| 318110 | `--volatile --stores 3 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall joinsmall shedpower fill shedpower joinsmall wipe2 leavenew old2` | 18,105 | none. The stores stayed under a tenth full |
| 318111 | `--links default --stores 5 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall shedpower fill joinsmall+kill1 leavenew fill joinsmall oldstopped allpower` | 20,367 | none. The stores stayed far from full |
| 318112 | `--volatile --stores 3 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall joinsmall shedpower fill shedpower joinsmall wipe2 leavenew old2` | 15,470 | P1. The copies had been handed over |
| 318113 | `--links default --stores 5 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall shedpower fill joinsmall+kill1 leavenew fill joinsmall oldstopped allpower` | 22,594 | P1, P24, P3, P30, P46, P48, P50, P54. The stores filled up. Pages took 3 s, so the last reading ran out of time |
| 318114 | `--chapters 100kB --stores 7 --rate 50 --gap 6 guests guests` | 11,038 | none |
| 318115 | `--chapters 64kB --stores 12 --cells 4 --relays 4 --rate 40 arcpower wipe2 arcpower twin+mesh` | 12,235 | none |
| 318116 | `--volatile --chapters 64kB --stores 7 --sizes 100GB,20GB,60GB --rate 50 chaos+joins` | 11,920 | P46. Just after the start, while large stores took their places |
| 318117 | `--chapters 200kB --stores 8 --rate 40 burst burst+kill2 burst+cut burst+wipe2` | 36,814 | none |
| 318118 | `--chapters 100kB --stores 8 --rate 40 behind:wipe2 behind:join ahead:old2 ahead:leave behind:half` | 12,532 | P26 |
| 318119 | `--chapters 64kB --stores 6 --rate 60 chaos+minutes pauseall mesh+kill1` | 19,033 | none |
| 318120 | `--chapters 2MB --stores 8 --rate 20 --bytes 15000 --topics 30 kill2 cut old2 join calm` | 8,035 | P48 |
| 318121 | `--stores 66 --relays 14 --founders 3 --crowd 20 --poll 4 --rate 30 --gap 8 --chapters 300kB crowdkill grow crowdcut wipe2 shrink old2 tenth allpower` | 11,482 | P48. 80 nodes on six shared cores |
| 318122 | `--retention 120 --chapters 64kB --stores 9 --rate 40 calm rest wipe2 leave join old2 calm` | 27,762 | none |
| 318123 | `--volatile --stores 5 --cells 2 --rate 40 chaos+joins calm stop2start` | 15,631 | none |
| 318124 | `--chapters 64kB --stores 9 --cells 4 --rate 40 twin+kill1 twin+join successor+kill1 tothree+flap tonine+mesh` | 17,186 | none |
| 318125 | `--links default --stores 8 --relays 2 --sizes 20MB,… --rate 30 --bytes 1500 --gap 5 --set 'ledger.allowances = false' fill calm oldstopped` | 6,825 | P46. The stores filled up |
| 318126 | `--links default --stores 7 --relays 2 --sizes 20MB,… --rate 30 --bytes 1500 --gap 5 --set 'ledger.allowances = false' fill calm joinsmall allpower` | 5,981 | P1, P30, P46, P48, P50. The stores filled up |
| 460694 | `--chapters 100kB --cells 2 behind calm ahead calm kill2` | 24,680 | none. The seed of a known bug |
