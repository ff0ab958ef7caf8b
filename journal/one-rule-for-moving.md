# One rule for moving among siblings

**The problem.** Model testers found five ways in which a client stayed with a sibling that could not serve it. The manual said "move on after a `503`", and no client did that: each probed, and the probe asked only whether any neighbour answered.

| bug | cause | fix | test |
|---|---|---|---|
| Clients stay with a node that is full, or cut off with one neighbour | The probe passed | It fails while the node is not ready, cannot save keys, or has no rooms | `clients_stay_with_a_sibling_that_refuses` |
| A command never gets past a proxy's `502`, a hung node or a removed one | A new client spent its one try unprobed | A write that cannot be repeated follows a probe of at most 1.5 s ago. A refusal of the token says that the try was not sent | `commands_never_reach_the_sibling_behind_nginx` |
| A listener never learns of a new sibling | Addresses came only as a connection opened | Probes teach them, and a node without siblings is probed every 10 to 15 s | `listener_never_learns_of_a_sibling` |
| While the first is down, a revoked token "cannot be reached" | Only a `200` could win a probe | Answers are ranked | `siblings.test.ts` |
| The page cannot call an IPv6 address | A content policy cannot name one | It names any host at that port, for such siblings only | `page_cannot_call_ipv6_sibling` |

`every_client_moves_by_one_rule` runs all four clients against seven failures.

## Options

None but the last was built, so the others have reasons and no numbers.

| option | verdict |
|---|---|
| Move after any `503`, as the manual said | One topic's dead keepers would send clients round the siblings, and each move makes the publishes in flight unconfirmed. |
| The probe is the health check | I took that for enough, since the report had a full node's health at `503`. On a relay it was `200` with a warning, so the faults of keys and rooms are asked too. |
| A stricter probe, and still only `200` wins | With one sibling dead and the other full, a client would stay with the dead one, and lose even its reads. |
| Any `401` is final once the rest are silent | A wiped sibling and a restart of the other would sign every page out. |
| **A stricter probe, and ranked answers** | A refusal counts only if it names siblings, which a wiped or removed node and a proxy do not. So a `401` has that header now. |

**Costs.** A Python or Rust client with siblings makes one more round trip before a write that it cannot repeat, at most every 1.5 s. A listener without siblings makes a request every 10 to 15 s. Clients also leave a store that is unready but could have served them. Anybody can learn the siblings' addresses from a `401`, as they could from the page's policy.

**A wrong first try.** Python asked for addresses only while it had none, or had waited 1.5 s. A stream with a message each second then never heard that its sibling was replaced.
