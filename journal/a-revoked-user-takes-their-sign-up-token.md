# A revoked user's sign-up cannot be retried

**Found by** a tester, a model.

**How it showed.** A user who had signed up by a link with uses left was revoked. A retry of that sign-up made the same token work again, for a new user.

**Cause.** All tries lead to one token, which is a device's. Revoking a user listed only the hash of their own.

**Fix.** For a user who came by a link it lists those of the devices too.

**Test.** `sign_up_retry_revives_revoked_token`, which failed before.

**Cost.** Up to 32 more hashes for such a revocation.
