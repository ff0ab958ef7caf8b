# Verdicts on the promises

## At commit 3fa6efac

**In topics, no run lost an acknowledged message, gave a page with a hole, made two messages of a retry, or had a cursor or a stream skip one.** The five promises held, and so did upgrades from all three releases.
**In a room, wrong clocks left two members' nodes without acknowledged messages.** Three lesser breaches are open too, and an upgrade one node at a time from an unreleased commit failed.

The checker is a model that wrote none of the code. Each node was its own process, and the seeds were fresh, but for one that had failed before.
The checks at [eced9fe1](promise-verdicts-at-eced9fe1.md), [378000fb](promise-verdicts-at-378000fb.md) and [e737e50f](promise-verdicts-at-e737e50f.md) have their own pages, which state the promises after the first [70](promises.md).

| commit | [runs](#the-runs) | acknowledged | pages | live deliveries |
|---|---|---|---|---|
| 416c7d61 | 5 | 32,548 | 26,181 | 85,185 |
| 3fa6efac | 12 | 71,107 | 55,656 | 204,452 |

Up to ten networks shared 24 cores, and the host's load was between 3 and 221.

## The breaches

All are **open**.

| promise | run | what happened |
|---|---|---|
| P77, P80 | 9530035 | Two of a room's 571 messages first failed on a relay whose clock was 40 days behind. Their retries were acknowledged once it was right, but kept that date. All four members' nodes showed them. Then all clocks went 40 days behind. A minute after that ended, whole pages lacked both on one node, and one on another. The other two nodes had both. One of them also came twice in `updates`, with a new position and no `rebuilt`. This fits the known issue that such a message can expire early, but is not traced in the code. |
| P81 | `clients`, 9530312 | A node was killed during the `accept` of a direct request. The retry, 0.8 s later, got `404`, "you know no such invitation". That was one of 160 pairs. The record does not show whether the first try had taken effect. |
| P87 | 9530001, 9530035 | While all clocks were 40 days behind, an IRC client did not get a room's message as a live line: once in the first run, and twice in the second. `updates` had them. By the code, a message that is dated before the join can be taken for backlog, with a notice in its place. |
| P72 | `expiry`, on both commits | With a retention of 60 s and two refilled keepers, old cursors from just after their last message heard `expired` in vain: 15 of 15, and on 3fa6efac 13 of 15. None of those taken 15 s later did, where all had on eced9fe1. Every cursor that had missed a message was warned. |

## The upgrade one at a time failed

Runs 9530002 and 9530034 began on 244e1f9b. That is no release, and P76 begins with 0.3.0, so no written promise is broken. But **nothing here shows that P76 can be kept**, and two ordinary changes seem to have gone against it:

- **An upgraded store was not ready until the last was upgraded.** Its health blamed its disk. The recorder went on after a minute for each, and 30% of publishes were refused meanwhile. No message was lost. By the code, b703cc5d changed a question of the catch-up on the wire.
- **Notifications stopped for those who had set the level `all`:** 2,699 and 2,466 were missed. By the code, 2c5cb40f moved levels into the account and does not read the old ones. No release has rooms.

Restarts in turn on one program (9530005 and 9530040) had neither fault.

## The project's own checker, on 3fa6efac

| command | result |
|---|---|
| `local --seed 9530101` | All 37 verdicts held, for 387,653 messages. |
| `local --seed 8420101 --faults wild_clocks kill_all_and_empty_one damaged_disk all_clocks_wild pause destroy` | All 37 held, for 173,495. It had failed on eced9fe1. |
| `overload` | All held. The creditor got all 2,807 publishes. |

## What held on 3fa6efac

*Held* means that no case here broke it. Tests that are expected to fail were not run, so the README's known issues stand beside this table.

| promise | how |
|---|---|
| P1 to P7, P14, P17 to P19, P21 to P30, P44 to P46, P48, P51, P54, P55, P65 | The recorded runs, wherever their faults apply. P50 held too, but for the upgrade above. |
| P8 | Among 36 nodes, 1,260 ends of links agreed within 2 s of a heal. |
| P9 | A freeloader heard `over_quota` 28 requests after its first cut-off, and a liar 18. A non-signer was served 160 requests of 3,994. P10 was judged only by `tools.check`. |
| P11, P88 | A creditor got all 1,900 publishes while eleven others asked a store for 5.5 times what it can do. |
| P31, on a silent network | In 14 trials among 12 and 24 stores (9530202 and 9530204), stores and relays died or paused, some behind a cut. Every message came within 3.5 s of the fault's end. The victims were random, so no trial is sure to have hit both a source and its entry. |
| P31, under overload | 1,200 quiet streams began at once on nine slow stores, in 5 s. Two stores and a relay died during or just after a flood of 15 s, of which two thirds was refused. In three trials (9530203) every message came, at worst 5.2, 7.1 and 12.5 s late. Two on 416c7d61 (9530201) gave 3.9 and 3.2 s. The seeds and the host's load differed, so that is no comparison. |
| P68, for the Python and TypeScript packages | Two bots of each wrote and listened while their own nodes and the keepers were killed, stopped, paused, cut off and lost power. In 9530311 and 9530312, 19,316 messages had no gap, repeat or change of order, and no sure failure took effect. Nor did 20,251 on 416c7d61 (9530305 and 9530306). |
| P69 | Each of a06651c, 4ed7657 and 04958a8 founded a network, took 20,000 messages and was upgraded under load. |
| P78, P86, P89 | Deletions, removals, files and notifications, but for the upgrade above. Clocks that are weeks off no longer drop notifications. 33 near a lost disk are excused. |
| P79 | Two leaves and two joins refused none of 2,057 requests. |
| P81, for joins | None of 216 that raced a removal or a closing was void. |
| P90, new: a direct room is whole, has only its two people, and shows nothing before it is accepted | 40 pairs in each of the clients' four runs, under the same faults. All 48 pairs whose requests crossed got one room. The pair that heard `404` was not judged further. |

No other promise was tried, except as `tools.check` covers it. Nor were `tools.check cases`, millions of messages, pauses of minutes, an overload of minutes, edits, unread counts, sending in IRC's rooms, the web pages, or more than one machine.

## Flags that were no breach

| run | flag | cause |
|---|---|---|
| 9530001, 9530035 | P77: 12 and 11 retries got an earlier time | The clocks were set back by weeks, which the promise excepts. |
| `clients`, 9530301 to 9530304, on 244e1f9b | did not start | The checker had not installed the TypeScript package as its page says. |

Three more short cases held: rooms' cursors across a fast clock and a power cut or a lost disk, on 416c7d61, and a store with a short retention that loses its state file, on 3fa6efac.

## What this check taught

- Nearly the same faults left the room whole in 9530001, and in the last check. One clean run under wrong clocks shows little.
- A client's record was spoiled in six ways, and each was caught. The rules for direct rooms and for streams under overload were not tested in that way.

## The runs

The options are [as before](promise-verdicts-at-eced9fe1.md#the-runs). `onebyone` restarts each node on the new program, and waits up to a minute for it to be ready. Keys are random, so a seed repeats the faults but not the ring.

| seed | commit | options and faults | acknowledged | flags |
|---|---|---|---|---|
| 9530001 | 416c7d61 | `--stores 7 --volatile --rooms 3 --hard void ahead wild behind` | 5,962 | P77, P87 |
| 9530002 | 416c7d61 | `--stores 6 --volatile --rooms 3 --hard --old 244e1f9b onebyone calm allpower` | 11,840 | P50, P89 |
| 9530003 | 416c7d61 | `--stores 7 --cells 2 --volatile --hard --chapters 64kB twin twin+kill1` | 6,604 |  |
| 9530004 | 416c7d61 | `--bytes 600 --retention 60 --stores 6 --volatile wipe2 kill2 join allpower old2` | 5,959 |  |
| 9530005 | 416c7d61 | `--stores 5 --gap 3 --volatile --rooms 3 rolling` | 2,183 |  |
| 9530031 | 3fa6efac | `--stores 7 --fill 20000 --hard --old a06651c upgrade wipe2 allpower` | 3,797 |  |
| 9530032 | 3fa6efac | `--stores 7 --fill 20000 --hard --volatile --chapters 64kB --old 4ed7657 upgraderough leave old2` | 3,759 |  |
| 9530033 | 3fa6efac | `--stores 7 --fill 20000 --hard --volatile --chapters 64kB --old 04958a8 kill2 upgraderough sources joincut` | 5,280 |  |
| 9530034 | 3fa6efac | `--stores 7 --fill 20000 --hard --volatile --rooms 3 --old 244e1f9b onebyone calm allpower` | 13,639 | P50, P89 |
| 9530035 | 3fa6efac | `--stores 7 --hard --volatile --rooms 3 void minutes ahead wild behind` | 6,579 | P77, P80, P87 |
| 9530036 | 3fa6efac | `--stores 6 --fill 100000 --set ledger.allowances = false join leave` | 3,035 |  |
| 9530037 | 3fa6efac | `--stores 8 --hard --volatile --rooms 3 --cells 4 --chapters 64kB chaos cut` | 8,701 |  |
| 9530038 | 3fa6efac | `--stores 8 --cells 4 --slow 1 --volatile --hard --cheats freeloader,liar,non_signer sources twin stutter quietheal` | 7,098 |  |
| 9530039 | 3fa6efac | `--bytes 600 --retention 60 --stores 7 --cells 2 --chapters 64kB sources old2 kill2 wipe2` | 6,469 |  |
| 9530040 | 3fa6efac | `--stores 7 --volatile --rooms 3 --hard onebyone blackouts` | 4,853 |  |
| 9530041 | 3fa6efac | `--stores 24 --relays 12 --founders 3 --cells 8 --crowd 20 --poll 2 --gap 6 quietcrowd crowdkill half` | 5,285 |  |
| 9530042 | 3fa6efac | `--stores 6 --gap 5 --fill 50000 --rooms 2 leave join` | 2,612 |  |
