# Verdicts on the promises

**Commit 318d76f: of the [70 promises](promises.md), 28 held, 1 are broken and 41 were not tried.** The check is still under way.

Every node was its own process. 12 runs under load recorded 204,924 acknowledged messages, 102,806 pages, 463,660 live deliveries and 5,179 checkpoints.

| | verdict | how |
|---|---|---|
| P1 | held | Load runs. |
| P2 | not tried | Not yet. |
| P3 | not tried | Not yet. |
| P4 | held | Clocks 40 days off; one short retention. |
| P5 | held | Load runs. |
| P6 | held | Load runs. |
| P7 | held | Load runs. |
| P8 | held | Load runs. |
| P9 | held | Freeloaders and liars. |
| P10 | held | `rules.py listener`. |
| P11 | not tried | Not yet. |
| P12 | not tried | Not yet. |
| P13 | not tried | Not yet. |
| P14 | held | Load runs. |
| P15 | not tried | Not yet. |
| P16 | not tried | Not yet. |
| P17 | held | Load runs. |
| P18 | held | Load runs. |
| P19 | held | Load runs; `rules.py keys`. |
| P20 | held | Spot check. |
| P21 | held | Load runs. |
| P22 | held | Load runs. |
| P23 | held | Load runs. |
| P24 | held | Load runs. |
| P25 | not tried | Not yet. |
| P26 | not tried | Not yet. |
| P27 | not tried | Not yet. |
| P28 | held | Load runs. |
| P29 | held | Load runs. |
| P30 | not tried | Not yet. |
| P31 | not tried | Not yet. |
| P32 | held | Load runs. |
| P33 | not tried | Not yet. |
| P34 | not tried | Not yet. |
| P35 | not tried | Not yet. |
| P36 | held | Spot check. |
| P37 | not tried | Not yet. |
| P38 | not tried | Not yet. |
| P39 | held | `rules.py taker`. |
| P40 | not tried | Not yet. |
| P41 | not tried | Not yet. |
| P42 | not tried | Not yet. |
| P43 | not tried | Not yet. |
| P44 | held | Load runs. |
| P45 | held | Load runs. |
| P46 | not tried | Not yet. |
| P47 | **broken** | Pages are refused while two of five keepers are down; `fenced_store_returns.py` fails. |
| P48 | not tried | Not yet. |
| P49 | not tried | Not yet. |
| P50 | not tried | Not yet. |
| P51 | not tried | Not yet. |
| P52 | not tried | Not yet. |
| P53 | not tried | Not yet. |
| P54 | not tried | Not yet. |
| P55 | not tried | Not yet. |
| P56 | held | Spot check. |
| P57 | not tried | Not yet. |
| P58 | not tried | Not yet. |
| P59 | not tried | Not yet. |
| P60 | not tried | Not yet. |
| P61 | not tried | Not yet. |
| P62 | not tried | Not yet. |
| P63 | not tried | Not yet. |
| P64 | held | `rules.py users`. |
| P65 | not tried | Not yet. |
| P66 | not tried | Not yet. |
| P67 | held | `rules.py users`. |
| P68 | not tried | Not yet. |
| P69 | held | Upgrades from both releases. |
| P70 | not tried | Not yet. |

## The runs

| seed | options and faults of `record.py` | acknowledged | flagged |
|---|---|---|---|
| 318001 | `--old 4ed7657 --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 60 upgrade wipe2 cut allpower` | 10,359 | P46. Before the upgrade, while large stores took their places |
| 318002 | `--old a06651c --chapters 150kB --stores 8 --sizes 80GB,40GB --rate 60 upgrade wipe2 cut allpower` | 10,411 | none |
| 318003 | `--links default --stores 7 --rate 60 kill2 allpower wipe2 pause3 deadstop join old2 leave allstop` | 17,098 | none |
| 318004 | `--stores 36 --relays 6 --founders 3 --rate 50 --poll 2 --chapters 150kB --cheats freeloader kill2 island half wipe2 allpower join leave` | 16,307 | none |
| 318005 | `--chapters 64kB --stores 10 --cells 4 --rate 60 chaos` | 14,005 | none |
| 318006 | `--chapters 100kB --cells 2 --rate 60 behind calm ahead calm kill2` | 16,628 | none |
| 318007 | `--chapters 200kB --cells 4 --short 10s --rate 60 --cheats freeloader,liar island allkill oneway allstop half allpower quietheal` | 20,157 | none |
| 318101 | `--old 4ed7657 --chapters 100kB --stores 9 --founders 3 --rate 50 --gap 6 --set 'store.vote_out_after = "15s"' join leave revoke destroy upgradeslow kill2 return allpower` | 15,309 | none |
| 318102 | `--chapters 100kB --stores 7 --rate 50 --gap 6 tothree calm tonine manyjoin revoke2` | 12,074 | none |
| 318103 | `--chapters 100kB --stores 7 --rate 50 --gap 6 guests successor torelay newisland` | 34,104 | P50, P54. The cut-off keeper still reached the three leavers, so they waited, as documented |
| 318110 | `--volatile --stores 3 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall joinsmall shedpower fill shedpower joinsmall wipe2 leavenew old2` | 18,105 | none. The stores stayed under a tenth full |
| 318111 | `--links default --stores 5 --relays 2 --sizes 40MB,… --rate 30 --gap 5 --set 'ledger.allowances = false' fill joinsmall shedpower fill joinsmall+kill1 leavenew fill joinsmall oldstopped allpower` | 20,367 | none. The stores stayed far from full |
