# Revoking a namesake leaves a lost user's token good

**Found by** a tester, a model, in an earlier fix.

**How it showed.** `users.json` was mislaid, a user of the same name was added and revoked, and the file was put back. The first user got `401`.

**Cause.** A revocation also revoked the lost tokens whose account that user had taken over.

**Fix.** It lists another hash for each, which only keeps later namesakes from the account.

**Tests.** `revoked_stand_in_revokes_restored_user`. `old_accounts_give_namesake_a_revoked_account` still passes.

**Cost.** One who was lost, added again and revoked comes back with the old file, once the operator confirms its users.
