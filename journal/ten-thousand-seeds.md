# Ten thousand fresh seeds, twice

**No trial lost or skipped a message, or gave a page with a hole.** Each set had 7.3 million messages.

| commit | seeds | failed |
|---|---|---|
| c7d9d2b6 | from 12000000 | 2: [a pause taken for a stall](a-pause-taken-for-a-stall.md), and [a search that led back](a-search-that-led-back.md) |
| eced9fe1 | from 13000000 | 8, all open |

| seed | fails on c7d9d2b6 too | what the trace shows |
|---|---|---|
| 13005633 | yes | **Promise 3.** A relay had signed only with a store's twin, and kept dialling the twin's address after it died. The checkpoints never agreed. |
| 13002759 | yes | A store came back on an old disk before a destroyed one was excused, and needed `give-up`. A third's full disk had probably ended the excuse. |
| 13006426 | yes | A store was destroyed while an emptied one caught up. A power cut then left two keepers that were known to be whole, until `give-up`. |
| 13003057 | yes | Beside a destroyed store, another keeper still answered `Stranded`, so a page had three. |
| 13008443 | yes | A page spent its rounds on a keeper that lied `JustCaughtUp`, though four honest ones answered. |
| 13009256 | yes | A store joined beside one that was short of CPU, and keepers refused on and off for a stream's 8 s. |
| 13003471 | no | With one store cut off, others answered `CatchingUp` until a page's time was up. We did not trace why. |
| 13003720 | no | Beside a destroyed store, a page gave up after 240 ms and a `Relinking`, 10 ms before its fourth answer. |

We first took eight against two for a regression. Six are older. The last two take another course on the older commit, so for them a regression is not ruled out.
