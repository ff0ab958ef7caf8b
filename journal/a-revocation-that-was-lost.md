# A confirmed revocation was lost

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** A node's syncs hung while it reached no other. `ledgerpost revoke` said "Revoked", the node was killed, and the operator's store was a member again.

**Cause.** The answer came as soon as the record was in memory.

**Fix.** It waits until the record is on disk. A disk that fails or hangs gives a `503`.

**Test.** `a_revocation_is_confirmed_only_once_it_is_on_disk`.

**Cost.** One sync.
