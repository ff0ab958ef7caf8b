# A revoked node cannot open a room to itself

**Found by** a tester, a model (`revoked_owner_changes_room`).

**How it showed.** An owner on a revoked relay set `open`, banned and purged, and closed the room again.

**Cause.** The exception for nodes that were never invited covered revoked ones.

**Fix.** It takes a node without a credential.

**Tests.** `an_owner_on_a_revoked_node_cannot_open_the_room_to_it`, which failed before.

**Cost.** Such an owner must move their account first.
