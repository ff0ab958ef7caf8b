# A revoked relay is told

**Found by** the tester `user`, a model (N75, `revoked_relay_is_not_told`).

**How it showed.** No room heard its users, and `status`, `doctor` and the health check gave no reason.

**Cause.** Only a store named its revocation, as the reason why it was not ready. A relay stays ready, as a stranger.

**Fix.** It is a warning of the health check, which the two commands print. **Test.** That case.
