# What the mends since 0.4.0 cost the main job

**Question.** Custodians, the users' log and the new rules for retries each add work. The main job may pay at most 5% more packets for them.

**Method.** `scripts/slow_machines.py` with `workloads/harborline.toml`: 320 nodes on eight cores of an AMD EPYC. 97f9fa98 and 320321f8 ran in turn, three times each, on an otherwise idle machine.
The changes were not measured apart.

| calm | 0.4.0 | 320321f8 |
|---|---|---|
| publish p99, ms | 193, 161, 164 | 164, 177, 189 |
| delivery p99, ms | 464, 428, 428 | 422, 460, 482 |
| packets a publish | 115, 113, 115 | 112, 111, 111 |
| the median machine's CPU, % | 57, 58, 57 | 54, 56, 58 |
| cold start, s | 6 | 7 to 9 |

| `--faults --cells 32` | 0.4.0 | 320321f8 |
|---|---|---|
| publishes acknowledged, % | 98.0, 93.4, 97.1 | 96.5, 96.1, 95.5 |
| pages answered, % | 93.0, 86.4, 93.0 | 92.4, 90.0, 90.2 |
| delivery p99, s | 6.7, 29.3, 10.6 | 14.0, 14.1, 14.4 |
| failures whose group had a quorum, % | not counted | 3.1, 4.7, 5.2 |
| packets against calm | not counted | 1.59, 1.66, 1.59 |
| cold start, s | 23 to 25 | 26 to 29 |

No run had a violation or an honest throttle. Only the cold start is clearly worse. Faults still spread as before, and no run was calm within 15 s of its heal.

**Caveats.** Each commit ran its own script, and the new one has a calm run before its faults. One of those three calm runs, with 32 cells, had p99s of 233 and 1,024 ms.
The lab publishes with stamps, so the sync of a numbered publish is not in these figures.
