# A user carries the account that they took over

**Found by** a tester of operators' tools, a model (`old_accounts_lose_users_added_again`, `old_accounts_give_namesake_a_revoked_account`).

**How it showed.** After an older `accounts.db` was restored, a user who had been added again got an empty account. If she had been revoked since, a new namesake got hers.

**Cause.** Only `accounts.db` knew that the account had gone to another token, and it looked for a namesake's only as a user was added.

**Fix.** A user's row in `users.json` names the account that they took over or imported, and the lost tokens that had it. Revoking the user [keeps namesakes from their account](a-revocation-ends-only-the-succession.md).
Before a user gets a new account the node looks for that one, and for a missing namesake's unless they came by a sign-up link.

**Tests.** Both scripts, which failed before.

**Cost.** Two optional fields, and a write of `users.json` at each import. If that fails, the node only warns.
