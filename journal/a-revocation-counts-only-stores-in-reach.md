# A revocation counts only the stores in reach

**Found by** two models that tested the operator's tools (`cut_off_revoke_stops_network`, `revoke_counts_a_dead_store`).

**How it showed.** `revoke` succeeded and left two working stores, which stopped the network. Either another store was dead, or the node was cut off and had missed a leave.

**Cause.** The node counted the stores in its own directory, however old that was and whether they ran or not.

**Fix.** A revocation that takes a store is refused if the node is cut off, or knows that it cannot reach three of the rest.

**Cost.** A store cannot be revoked during such an outage. An invitation without stores still can.

**Test.** `a_revocation_counts_on_no_store_that_is_out_of_reach`.

**Slow machines** gave no verdict, since other work saturated the host. With this and that hour's other fixes, 21% were acknowledged at 195 packets a publish. Without any of them, minutes later, it was 45% at 132. That load makes no revocation.

This left two revocations at once, and an idle node that knows of no death. [A roll call](a-roll-call-before-a-revocation.md) has since replaced the check.
