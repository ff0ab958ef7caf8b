# Ten thousand fresh seeds, twice

**No trial lost or skipped a message, or gave a page with a hole.** Each set had 7.3 million messages.

| commit | seeds | failed |
|---|---|---|
| c7d9d2b6 | from 12000000 | 2: [a pause taken for a stall](a-pause-taken-for-a-stall.md), and [a search that led back](a-search-that-led-back.md) |
| eced9fe1 | from 13000000 | 8 |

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
The last five rows are first readings. [Tracing them further](reads-that-gave-up-early.md) found other causes.

## A standby that took over: 13005633

**Wrong guess: that the relay should dial the listed address.** It did. The standby had been told to leave, so it never listed itself, and the directory kept the twin's address.

**Cause.** A node asks its custodians for its partners once in each run. A standby that took over had asked before its twin signed with new ones. So it never dialled those, and replaced the twin's deposit with its own shorter list.
It takes no leave: in a script with two cells and none, seven relays still disagreed.

| option | verdict |
|---|---|
| a leaving store lists its address again | Reasoned: partners in other cells do not dial by the directory, and an idle link notices no death. |
| ask a custodian again on each new link | Reasoned: each heal would bring back partners that were dropped on purpose, and dead ones would be dialled for good. |
| **a store that stands by comes back as from a start** | Chosen. It asks its custodians again, and counts all its own partners as unmet. It costs nothing without a twin. |

Both `a_standby_that_…meets_those_that_signed_only_with_its_twin` tests fail without it.
It does not cover [a twin that never made the other stand by](a-twins-deposit.md), such as a relay's.

## Two that needed `give-up`

**13002759 has to wait.** A store went back to an old disk 8.8 s after another was destroyed. In three of its six spans only two homes had compared by then, so the dead one was not excused there.
A liar could have hidden the other copy of a message, so [the dead one may hold the last honest copy](a-liar-beside-a-lost-disk.md). The trials allow that wait, but the checker had dropped the loss:
it took a store that had been hurt earlier for one that had recovered.

**13006426 is open.** An emptied store waited for a dead one, which therefore was never excused, and a third keeper then lost power. Whole pages need `give-up` there, for the same reason.
Publishes might not: the two that ran on had compared with the third since the loss. But the third would have to believe that on another's word, and also that the emptied store had proved nothing since.
That is a new rule for which sources suffice, and it was not built without a model. `publishes_go_on_after_a_power_cut_while_an_emptied_keeper_waits_for_a_dead_one` is expected to fail.
