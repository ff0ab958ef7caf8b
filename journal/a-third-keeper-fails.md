# When a third keeper fails

**Problem.** With a tenth of the nodes down at any time, 0.86% of groups lack three keepers, and the target was 99.95% of publishes acknowledged. The measure here: each second a two-hundredth
of 1,000 simulated nodes, 400 of them stores, is killed for 20 s. That gave 99.05%.

A publish has 8 s, so what counts is how soon a group has three again. It took longer than the outage: the first keeper to return needed three fellows to confirm its disk, two were down,
and it then waited 3 s more.

## What was built: a crash is a pause

A paused store needs nobody's word to go on, since [terms](lives-and-fences.md) expose it if its key has started elsewhere. A killed one differs only in what it has forgotten. The note in shared memory
already showed that the folder was whole. It now also holds the arrival clock, and is locked while its process lives. So the same life goes on, ready at once.

| | rolling tenth: publishes | its pages | `harborline-churn.toml`, 4,000 nodes |
|---|---|---|---|
| before | 99.05% | 98.94% | 98.98% |
| a new life, confirmed by two fellows that have forgotten nothing (not kept) | 99.37% | 99.67% | not run |
| **the same life** | **99.38%** | **99.81%** | **99.58%** |

One run each, and other changes lie between the rows. On real processes a killed store beside two dead ones took a publish 0.3 to 0.8 s after its start.

The middle row needed a flag in each life, fences that carry over to the next life, and a second kind of confirmation. It still did not count a store whose group had changed meanwhile. Keeping the life needs
none of that. Of 300 trials of kills, joins, leaves and a destroyed store, 5 of the 85 that destroyed one then needed an operator.

**Two traps, both on paper.** A fenced store may write again only once three fellows have saved its return, so it saves the round that they have confirmed. And a clean stop must still end the life,
because its marker can be copied. So a store that is stopped needs three fellows, and one that is killed needs none.

It does nothing for a machine that loses power, whose disk may have gone back unseen.

## What was not: a stand-in

99.95% needs writes to go on with three keepers down. This design is believed safe, and was only modelled.

1. Three of the other four fence a silent keeper A for reads too, and name a stand-in F, the next store on the ring.
2. Any three that answer a read then either leave A out, or include one that knows. So a read is three of the other four.
3. A write may therefore be two of those four and F. F counts in no read, so its empty disk hides nothing.
4. A keeper that catches up must count F among its sources, and A returns only by copying from F too.

`models/rolling.py` gives the share that is refused, with retries until the deadline:

| a keeper counts after its start | a silent one is fenced after | refused |
|---|---|---|
| 3.5 s | never | 0.40% |
| 0.5 s (today) | never | 0.22% |
| 0.5 s | 10 s, as for writes today | 0.20% |
| 0.5 s | 5.5 s, a watcher's soonest | 0.10% |
| 0.5 s | 2.5 s | 0.047% |

The simulator loses more than the model's 0.22%. A likely cause, not traced, is that a node which has seen a group fail refuses its next publishes at once.

**Why not.** Only the last row meets the target. It needs a beat twice a second from every store, and would fence at every hiccup. A sixth slot would reach into requests, proofs, cursors and audits.
And the message would be acknowledged but unreadable, since pages and streams still need three keepers. The user gains nothing over a retry.

Chapters cannot stand in either. A pointer must be on three of the home's keepers before the third fails, for each topic, and every later page would pay for it.
