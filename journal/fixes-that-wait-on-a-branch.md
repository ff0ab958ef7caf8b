# Fixes that were taken back, and applied again one at a time

**Problem.** About twenty fixes were ready together as commit 3fa6efac, and its full test run failed. There was no time for another, so cb95225c took them all back.
That commit and its branch were then lost. Most of the work survived in 5517dae9.

**Wrong guess:** that seven lines of work could be merged in one late step, each with only its nearby tests.

They had also changed formats under the same versions. So [the formats were pinned](released-formats-are-pinned.md) first this time.

| fix of the core | what became of it |
|---|---|
| [heirs that 0.2.0 forgot](heirs.md) | Redone, so that it covers stores that have run 0.3.0 since. |
| [a standby's partners](ten-thousand-seeds.md) | As it was, and [extended to a relay's twin](a-twins-deposit.md). |
| [reads that gave up early](reads-that-gave-up-early.md) | As it was. The lost change to streams was written again. |
| two changes to the trials' checker | As they were. |
| [a prompt retry](a-retry-for-late-joiners.md) | As it was. |
| [notes that clear more](notes-that-clear-more.md) | Redone, so that 0.3.0's frames and files still work. |
| [void tries](a-void-try-that-came-back.md) | They stay void, now across a restart too. Completing a retry under its wild date was left out. |

Two are still lost, and only their figures are left.

| lost fix | what it gained |
|---|---|
| a window of starts | 1,024 streams started in 46 s at slow simulated stores, where 17 did in four minutes. An earlier tuning slowed 10,000 fresh users from 9.7 to 22.9 s, and the last was not measured. |
| budgets for quiet streams | The aged overload acknowledged 83%, not 54%, in one run each. It still outlasted its load. |

## On slow machines

Imitated slow machines shared their cores with builds, and so showed little. With the fixes above, three runs acknowledged 85.8%, 54.3% and 98.5%, at 118, 108 and 117 packets a publish.
One of 3d626c98 gave 99.5% at 115. In the simulator both acknowledged everything, in two seeds each at the usual costs of a packet and at 1.7 times those.
On a quiet machine three runs acknowledged all 3,279, at 114 packets, with a p99 of 166 to 201 ms against 165 to 174. All these runs were before the changes to notes and void tries.
