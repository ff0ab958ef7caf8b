# A member could spend another's allowance

**How it showed.** With the victim's public credential, a member sent forged publishes and hung up, or proved locks of its own making. The victim was refused for 30 days.
Two relays could also make a store their debtor.

**Causes.** The disk was charged in advance, and a closed link's jobs were dropped without a refund. Any proof counted as evidence of the origin. Any neighbour could be named as a keeper.

**Fix.** The disk is charged when the store has written, by a record that outlives the job. Writes under way count only in the check. Traffic is charged to a named origin only if
our own store opened its lock, and else to the neighbour, whose allowance for that is now checked too. A relay asks only listed stores.

Two more were found beside it. A relay kept one credential for each origin, so any neighbour could put another operator's there; it now keeps one for each link, and
names the operator with every request once two have been named. And a keeper forgot at a restart which requests it had served. It now saves the highest numbers every 15 s.

**Tests.** `sim/tests/sim/impostors.rs`, `one_neighbour_cannot_have_an_origins_work_charged_to_another_operator`, `a_relay_cannot_replay_old_requests_after_their_keeper_restarts`.

**Left.** The last 30 s before a restart can be replayed. Closing that takes a sync before each request, or the keeper's life in each lock.
A store and an asker that collude can still move debt through a relay, which is owed as much as it owes.

**Cost.** A second relay on a path charges the first, and not the origin. A store makes one more sync every 15 s while it serves relayed work.
