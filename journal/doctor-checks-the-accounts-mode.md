# `doctor` checks who can read `accounts.db`

**Found by** the tester `outside`, a model (N15, `doctor_misses_accounts_db`).

**How it showed.** `doctor` called keys private while anybody could read a restored `accounts.db`.

**Cause.** The file was not on its list of secrets.

**Fix.** It is now. The node also makes it private when it next writes it anew.

**Test.** The test of `doctor`'s findings in `ledgerpost/tests/operator.rs`.
