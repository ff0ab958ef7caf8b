# A revocation counted on stores that nobody had asked

**Found by** a model that tested [the first fix](a-revocation-counts-only-stores-in-reach.md) (`idle_revoke_counts_a_dead_store`).

**How it showed.** One of four stores died in a quiet network, and 5 s later another was revoked. That left two, and no publish was taken from then on. Two revocations through two nodes at once did the same.

**Cause.** The node counted its open links, and an idle link outlives its peer. Nothing told it of another node's revocation before that was made.

| option, all but the last on paper | verdict |
|---|---|
| ping the stores first | It mends only the first case. |
| a rule of the directory that ignores the revocation which would leave too few | A revoked store would be listed again, and 0.3.0 would make another ring from the same records. |
| let a group of three change without its dead store | That store may hold a last copy, or be only cut off. `give-up` is the operator's word that it is neither. |
| tell the stores, unsigned, which stores are about to go | Any member could then have every revocation refused, its own too. |
| **a roll call that carries the signed revocation** | Chosen. |

**Fix.** The node asks every store that it is linked to, and waits up to 3 s for all. Each says whether it stays, and names the revocations that it was asked about in the last 30 s.
Three must be left that stay, and that none of those takes. Any store that answers two roll calls tells the later of the earlier. The stores to be revoked are asked too, or two halves of a network could each count on the other.
A store that is leaving, or runs as a relay, does not count. Both of two revocations may be refused. They are called off at once, so either can then be repeated.

**Tests.** The script, `revocations_at_once_through_two_nodes_leave_three_stores`, which was expected to fail, and the three after it.

Three tests had relied on the fault. `a_revocation_is_confirmed_only_once_it_is_on_disk` stopped all other stores first, and now does so at the power cut.
The two `new_stores_wait_for_revoked_ones…` revoked through a relay that was cut off, which now starts with those records.
They also wait for the other relay's answers before the heal: without that, one seed had a revocation rightly refused. Their assertions are the same.

**Cost.** Three new notes, which 0.3.0 skips. Its stores count by a ping, and tell of no other revocation. `revoke` takes a round trip more, and 3 s beside a silent store or one on 0.3.0.
A modified store hears of its revocation that much sooner, and could spread one that was signed and then refused.

**What is left.** Two sides of a partition, each with three stores, can revoke each other. A store can die just after it has answered.

**Wrong guess.** The first fix held that refusing one of two needs agreement. It does not, if both may be refused.
