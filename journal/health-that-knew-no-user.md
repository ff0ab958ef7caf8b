# Health said nothing while users were refused

**Found by** a tester of the operator's tools.

**How it showed.** Health was a plain `200` while restored users waited for `user confirm`, while a full disk took no idempotency key, and while a wrong clock stopped every publish.

**Cause.** It knew only the core's state, and not all of that.

**Fix.** Each is a `warning`, in `status` and `doctor` too. The node still serves its admin, its neighbours or reads in each case, and a script that waits for `200` before it confirms the users must not hang.

**Tests.** `health_warns_while_keys_cannot_be_saved`, `a_backup_revives_no_token…`, `an_hour_ahead_for_one_publish…`.

**Cost.** None.
