# A revocation hit the wrong operator, and did not silence the right one

**First found by** the outside check of 4ed7657.

**The wrong operator.** An inviter's file counts the serials that it has given. Restored from a backup, it gave the same ones again, and a revocation covered the serial.
It now names the invitation's key as well. One record for each key would let a member mint records without end, so those at one serial merge into one record, and the fourth covers the serial.
Revocations of earlier releases keep their reach. New ones are signed for another purpose, so nobody can pass one off as old. Tests: `revocations` in `membership`.

The two invitees still share node serials, so their stores need different `--index` values.

**Records after the revocation.** They were refused only from their signer, so a stranger could hand them on, and each changed groups. They are now taken only from a listed store, which had them before it knew.
A store that colludes can still bring them in, until it is revoked itself, as the failing test `no_listed_store_can_bring_in…` shows. Test: `what_a_revoked_operator_signs_changes_nothing`.
A node cannot refuse them. The same bytes come from an honest store that took the listing a moment before it heard of the revocation, and that may have acknowledged messages together with it.
Refusing would leave those two with different directories for good. A revocation that named the records it had seen would not help, since its signer may be offline, or behind a partition.
Revocations were at first exempt. So a revoked operator could revoke four made-up invitees, or one in the earlier form, and with that the invitees of the innocent one on its serials. Test: `a_revoked_operator_cannot_revoke…`.
Until it is revoked it still can, as it can displace that one's stores.

**A frozen directory.** A peer that fed a pull just enough news kept it open for ever, and nothing is published during a pull. After 6 s a pull now gives way to whatever waits. Tests: `no_peer_can_…` in `entitlement`.

**Clocks.** Revoked stores counted among the neighbours' clocks. Now only live stores do, and each operator once. That went by its key at first, of which one serial can have any number. Tests: `the_clocks_of_…`.

**An offer that aborted newcomers.** Choosing a slot took three homes for granted in a run of places that might all be one store's. Test: `no_offer_makes_a_store_panic_as_it_joins`.
