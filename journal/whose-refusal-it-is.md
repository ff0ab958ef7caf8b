# Refusals that named the wrong cause

**Found by** the outside check of 4ed7657, and the second by reading the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| Under overload, a freeloader that every store had cut off waited 8 s and heard `unavailable` | Among three stores, the cause was the hardest of three obstacles, and one slow store's silence outranked two refusals for debt. The request also waited for that store. | A debt that most of the group names is the cause, and nobody else is awaited. | `a_debt_that_most_keepers_name_is_told_at_once_though_another_is_silent` |
| A peer could make a node tell its users "this node has spent its traffic", or "is standing by" | Refusals that a node can know only of itself were taken from frames as they came. An honest relay passed on its own `Backlogged` so. | They count as a damaged answer, and a relay passes its own on as busy. | `a_peers_word_is_not_shown_as_this_nodes_own_trouble` |
| A partial page got `503` after 2 s while its keepers changed, where a plain one waited and was served | It gave a quorum 2 s, and then gave up if nobody at all had answered. | It asks again until its deadline. While keepers catch up it also waits 4 s before it settles for a minority. | `a_partial_page_waits_for_keepers_that_are_about_to_be_ready` |

**Wrong guess.** That a refusal which names a link came over it. A node's own lack of credit names the link too, so the check belongs where the frame is read.
