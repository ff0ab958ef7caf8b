# A missing `users.json` begins a new era

**Found by** a tester of the operator's tools, a model (`restore_undoes_revocation_after_lost_file user`).

**How it showed.** The file was lost, a user was added again and revoked, and the backup was restored. Her first token worked at once.

**Cause.** The data folder went on vouching for old files, though it could not name their tokens.

**Fix.** It stops vouching for them, so their users wait for `user confirm`.

**Test.** `a_user_who_was_added_again_and_revoked_does_not_return_with_the_lost_file`.

An older file in place of the lost one [allowed this too](a-restored-list-of-users-begins-an-era.md).
