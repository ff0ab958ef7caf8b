# A user who is added again has their account

**Found by** the testers `operator` and `user`, both models (N77, `users_added_again_lose_rooms`, `recover_is_silent_for_active_user`).

**How it showed.** After a lost `users.json`, a new `api.admin_name` or the steps for a leaked token, people had empty accounts, and nothing said why.

**Cause.** An account belongs to the hash of its user's token, and the admin's to their name.

**Fix.** A user's first call takes the account of their last namesake, if that one was never revoked and the operator added the new one. `accounts.db` notes the admin's name, and their account follows a change. A revoked user's namesake may be another person, and still gets nothing. So `user revoke` and the manual name `recover`, which now says when it has nothing.

**Tests.** `users_who_are_added_again_and_a_renamed_admin_have_their_rooms_unless_they_were_revoked`, and both scripts.

**Cost.** One table and one index. Users who were made before tokens had keys of their own still need `recover`.

**What a tester of this fix found.** One who was revoked before his first call left the account to the next namesake (`revoked_namesake_gets_account`), so it is handed over as the user is added. The first user lost it if his `users.json` came back (`restored_user_loses_account_to_stand_in`), so he keeps a claim. An admin's earlier name now keeps its account (`admin_renamed_back_loses_rooms`). A name that changes in the same start as the upgrade from 3d626c98 has [its own entry](what-an-upgrade-finds-in-accounts.md).
