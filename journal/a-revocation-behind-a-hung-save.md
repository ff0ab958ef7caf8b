# A revocation did nothing while another save hung

**Found by** a tester of the operator's tools, by reading.

**How it showed.** While a write of `users.json` or of the usage hung, `user revoke` got no answer, and the token went on working.

**Cause.** The token was shut out only under the lock of the file.

**Fix.** It is shut out first. The revocation is still confirmed only once it is on disk.

**Test.** `a_token_is_refused_at_once_though_another_change_hangs_on_the_disk`.

**Cost.** A revocation looks through all users.
