# A hold was taken for a debt

**How it showed.** Twelve new relays published 13 messages a second each to three stores, one of which could serve 200 requests a second. For some seconds one relay's users heard `over_quota`, though no store had refused it for debt.

**The trace.** At that moment all three stores showed the relay as failing the ratio check, the two sound ones too, and as having served one probe.

| cause | fix | test, which failed before |
|---|---|---|
| The slow store shed newcomers, so the relay had no credit there. Two copies make no quorum, so it passed a probe on to nobody. Its sender then got one proof another way, and counted a failure. | A probe goes to the keepers that can be asked. One proof passes it. | `new_relays_pass_their_probes…` |
| A node calls a hold a debt unless it knows a cause. Having failed the last request was one, and having served it was not. But a hold lasts for four passed rounds. | Having served within 5 s before the refused request is a cause too. | `a_node_that_serves_again_hears_of_no_debt…`: 385 were told. |
| A signature that is on its way was excused for 128 requests, which a busy node sends in less than a long round trip. | So is having sent its part of a checkpoint within those 5 s. | `a_busy_new_member_hears_of_no_debt…`: 861 were told. |
| In trial seed 811009, one keeper was catching up, and a slow one had yet to read a signature. A page was refused for unsettled work. | One neighbour's passing hold counts as one busy keeper, so the page is `Unconfirmed`. | `a_page_is_unconfirmed_while_one_keeper_is_down…` |

A cheat is held only after eight rounds or reminders, or has never served, so the 5 s are over by then. Its users still hear of the debt within 500 messages.

| option | why not |
|---|---|
| Never call a hold a debt | Simplest. But a cheat that imitates slowness would then hear `over_quota` only [after two minutes](holding-and-blaming.md#a-cheat-that-imitates-slowness). |
| Count a failed probe only if another way gets a whole quorum | On paper: the slow store serves a fellow store while it sheds a newcomer, so that would still convict. |
| Excuse a hold on a link under 5 s old, for a node that has restarted | Built and removed: the test's restarts pass without it. |

**Wrong guess.** That the slow store's own refusals were the debt. It took the two sound stores' verdicts too.

**Cost.** A probe beside a busy keeper leaves two copies of a decoy where it left none.

| real processes in turn, 24 runs of 3,900 publishes each | before | after |
|---|---|---|
| runs in which users heard of a hold | 4 | 0 |
| runs in which they heard `over_quota` | 1 | 0 |
| publishes refused in the median run | 20 | 2 |
| and in the two worst | 151, 132 | 399, 189 |

The last two ran at one time, while tests and two other networks shared their four cores. The next worst had 12.
