# Verdicts on the core at 3d626c98

A model that wrote none of the code made these runs, with scripts that are not in this repository. *Held* means only that no run below broke it. Known bugs still break many of these. All ran on two shared cores, with at most 10 stores.

## Runs

| run | what | size |
|---|---|---|
| R1 | `record.py --seed 10101 --retention 60 --chapters 100kB --stores 7 --rate 25 --gap 6 calm kill2 wipe2 behind half join` | 14,562 requests |
| R2 | `--seed 10102 --volatile --chapters 100kB --stores 7 --rate 25 --gap 6 --cheats freeloader,liar,non_signer allpower old2 twin full damage leave giveup` | 38,200 |
| R3 | `--seed 10103 --stores 6 --rate 25 --gap 6 --set 'store.vote_out_after = "15s"' ahead pause3 move revoke destroy flap` | 14,683 |
| F | 11 runs of its own load and checker. Readers mix HTTP, WebSocket, `updates`, partial pages and resumes, and share cursors. Stamps are late, equal and repeated. With chapters, expiry, clocks 200 s off, loss, `gift = 0`, kills, power cuts, wipes, pauses, partitions and a join. The checker was not tested with spoiled records. | about 12,000 publishes |
| B | A large topic, with and without chapters. 17,000 messages share one stamp, and 16,000 are late. | 78,700 messages each |
| U | `updates` of 500 topics, with up to three of ten stores dead, with and without loss | 3 runs |
| A | single calls at the API's bounds | once |

## Verdicts

| promise | verdict | evidence |
|---|---|---|
| P25, and so P24 | **broken** | `paused_node_hides_expiry`. Both held in R1 and F. |
| P28, P46 | **broken** | `resume_waits_for_three_pages`. Both held in R, and P28 in F and B. |
| P95 | **broken** | `new_stream_inherits_an_outage`. Two runs of F with faults gave 509 and 132 old deliveries, and one without gave none. |
| P19 | held, but for one corner | R, F; `rules.py keys`: 300 of 300 after 9.5 minutes. Seen once, no script: a retry after `api.admin_name` is changed is a second message. |
| P66 | held in part, one doubt | `rules.py users`. Seen once, no script: with a read quota of 1,000 B, one `updates` read about 29 MB. |
| P44, P48 | held in R1 and R3; no verdict from R2 | R2 had 3,313 answers past 10 s, and slow calm times, but its recorder itself lagged by 9.5 s on an overloaded host. Not rerun. |
| P45 | unsettled | R1's checker flagged two "an earlier try had a wrong time" after `wipe2 behind`. That looks like P20's documented limit. Not traced. R2 and R3 held. |
| P1 to P3, P5 to P8, P14, P17, P18, P21, P30, P31, P50, P54, P84, P85 | held | R |
| P22, P23, P26, P27, P29, P32 | held | R, F, B |
| P4 | held at retentions of 30 to 60 s | R1, F |
| P9, P10, P37, P38 | held in part | All three cheats heard `over_quota` in R2 and `rules.py listener`. 192 of their requests in R2 had no answer (see P44). |
| P11, P49 | held for CPU | `rules.py credit`: the creditor got 2,100 of 2,100. |
| P12 | held | `rules.py receipts`: checkpoints were 0.005% of the bytes. |
| P15 | held | `rules.py sybils`: 1.8% of the work. |
| P39, P40 | held | `rules.py taker`: 2.4% of the fullest disk, across restarts. |
| P41 | held | `budgets.py`: 301 kB/s over 5 s under a cap of 300; 29.97 of 30 MB of traffic; 28.5 of 30 MB of disk. |
| P51, P53, P55 to P57, P108 | held in part | Their faults in R gave no loss or wrong page. Their wording and times were not checked. |
| P47, P94 | held | U: no refusal beside one dead store, or two that died 20 s or more apart. In A, one `updates` of the admin's had 132 of 500 topics refused for load. |
| P64, P65, P67 | held in part | `rules.py users` |
| P74, P93, P97 | held in part | F, with no crowd, and text frames only. Six failed publishes' retries reached streams and cursors. |
| P91, P92, P105, P119 | held in part | A: replies follow a clock 8 s ahead by page, `updates`, stream and resume; a new user inherits no key or use; bounds; a retry counts once. |
| P33 | no verdict | `rules.py outgrow` passed its limit of 200 s. |
| P13, P16, P20, P34 to P36, P42, P43, P52, P58 to P63, P72, P73, P79, P82, P83, P88, P96, P98 to P104, P106, P107, P109 to P118 | not tried | |
| all others (rooms, clients, tokens, tools) | not tried | other testers' parts |
