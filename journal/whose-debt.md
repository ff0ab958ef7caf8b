# Whose word makes a 429

**Problem.** In a long partition seven honest users were told `over_quota`, though no honest node had refused them. An origin gave its users the last refusal
that it had heard, and an adversary had been the last to answer. A non-signer needs no malice for that: its own core sees honest neighbours as the ones that do not sign.
In the simulator, with two liars and a non-signer beside eight cut-off relays, 1,943 of 7,694 refusals named a debt.

| option | why not |
|---|---|
| Believe only neighbours that we trust | Reasoned: on one link a cheat and its victim are mirror images, so a non-signer's users would never hear 429. |
| Believe only what our books show | Reasoned: a blamed peer is cut off at 64 units, which any node owes somebody. |
| A majority of the linked neighbours | Reasoned: a partition can leave only adversaries linked. |
| Our books, or most of the last eight members that answered, linked or not | Chosen. Only one that has worked for us can accuse us. |

Even a real debt is not the cause when too few keepers are up. So each keeper of an errand remembers what stood in the way first, and debt is named only if
it cost the quorum. Our first version counted a detour that was refused for debt, and so blamed debt for two dead keepers.

The same reading showed that one relay's `Full` or `BadClock` ruled out every keeper that it spoke for. It now takes the keeper's own word, or a second refusal.

**Result.** None of those refusals names a debt. A node whose recent neighbours are mostly adversaries can still be fooled, since it stands just where a cheat does. So can a
stranger, which an empty pool refuses before it owes anything.

## Overload was misnamed too

In a split with no quorum, half of the refusals said `overloaded` on idle nodes. Holds on the detours closed the origin's gate, and nothing opened it again. A request whose keepers have lost their links is now
`unavailable`, and counts as calm. That mends an even split. It does not mend a side whose keepers are linked but catching up, where 46,861 of 99,569 refusals were still misnamed. Counting those keepers as missing too
left 22,271 in a trial, and we did not find what closed the gate then.
