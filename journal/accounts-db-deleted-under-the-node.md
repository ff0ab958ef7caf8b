# An `accounts.db` that is deleted under the node is written again

**Found by** a tester, a model.

**How it showed.** Nothing warned, and after a clean stop every user had an empty account.

**Cause.** The node works on a copy in memory, and wrote the file only after a change.

**Fix.** Each commit, even an empty one, and the stop look whether the file is there, and write it from memory if not.

**Tests.** `lost_accounts_go_unnoticed`.

**Cost.** One `stat` for each round of the rooms' thread.
