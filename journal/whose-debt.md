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

## A debt hides behind what it causes

A non-signer that kept hanging up heard `unavailable` for 96% of its refusals (real processes, 8,341 of 8,714). It had no link to its keepers, and that was
all that its core saw. A freeloader among slow stores heard it for up to 45% (simulated): its requests timed out in their queues, and the refusals came too late to be heard.

| option | why not |
|---|---|
| Name the debt whenever most witnesses refuse us | It would hide a real outage, which the section above forbids. |
| Name it for a link that ended soon after a refusal | Reasoned: a keeper that is stopped in mid-quarrel looks the same, for ever. |
| Let a refusal for debt grant no credit, so that the origin refuses by itself | Reasoned: right for a stock node, but the lab's adversaries run the same core, and would stop pressing. |
| **Name it until a dial to that keeper goes unanswered** | Chosen. A failed dial is the one first-hand sign that a keeper is down. |

The same run then gave 8,682 of 8,682 as `over_quota`. **Wrong guess:** we expected a freeloader under overload to follow. It still hears `overloaded` 1,100 times, but all
in its first 6 s, before any store has judged it. It is then a newcomer that is shed for real load.

## A debt leaves a node with the relays that serve nobody

On real processes with four cells a non-signer still heard `unavailable` for 11% of its requests, with every store up. **Wrong guess:** that its dials were turned away.
Alone in the simulator it heard none. It took the other adversaries: a freeloader calls the keepers unreachable, and is the one neighbour that a non-signer never hangs up on.
A request that met only such relays waited 8 s, which made a known outage of it, and later ones were refused after two attempts. Six seeds gave 0 to 49%.

| option | why not |
|---|---|
| Put every relay's "unreachable" down to the debt | Reasoned: an honest relay that still serves us knows better than we do. |
| Only that of a relay which has brought no proof on its link | None in six seeds, but it would also apply while we know first-hand that keepers are down. |
| **The same, while no dial to a keeper has failed** | Chosen. None in six seeds, and from 40 s after seven of nine stores were killed it never applied. |

**Still so:** a node dials only its own cell's keepers. With those seven dead it heard `unavailable` for 14 to 93% of its requests (22 to 100% before), and mostly of its debt for the rest.

## An overloaded keeper was worse than a dead one

Two seeds in 10,000 refused a request as `overloaded` while one store was slow.

- With two more keepers catching up, the slow one was the easiest obstacle, and four refusals for load end a request: after 0.4 s, where three dead keepers get 8 s.
  They now count only if no quorum is left without the keepers that gave them. The test for this found that a proof which came after the others had grown too old
  then waited for the retry budget, past the deadline.
- A forward page keeps to its marked keepers, and turned to others only if its node was not strained. But one slow marked keeper strains it. We first had the gate heed
  the second longest of an errand's queues. Goodput at 20 times the capacity fell from 7,900 to 5,300 in 8 s, since the slowest keeper then sheds in mid-path. So the page now always turns.

## A verdict that flickered

While about half of its neighbours throttled a freeloader, its users heard of the debt and of a backlog by turns, 134 times in a simulated run. Having the gate's line inherit the last errand's debt left 106, and was dropped.
The verdict now stands for 2 s after most witnesses last agreed, as each witness's own charge does.

## When most neighbours lie

`an_honest_user_hears_of_no_debt_though_most_neighbours_lie` is expected to fail, and no rule can mend its kind. Take a cheat that drops the requests that reach it, among honest neighbours, who in time refuse it.
Now move the dropping to the other end of each link. The cheat is an honest node, its neighbours lie, and its core gets the very same frames. So whatever tells the first one's users of a debt tells the second's.
A rule can only choose how many must lie, and the fourth promise needs some number to be enough.

## The finer rules

- A relay passes on its own debts as *busy*, and a keeper's own word outranks a relay's.
- While most neighbours refuse a node for debt and it knows of no keeper that is down, a relay that has brought it no proof cannot make keepers count as unreachable.
- Of the last eight members that answered, only those that have worked for the node count. Lost links stay among the eight.
