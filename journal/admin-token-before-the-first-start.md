# `admin-token` before the first start of an upgrade

**Found by** a model tester. The command, run between the stop of 0.4.0 and the next start, had all users refused with a false cause. It also replaced the local node's token while `LEDGERPOST_API` named another.

**Cause.** Its record made the start take the upgrade for done, and `users.json` for a file that had come back. And only the flag was taken to name a remote node.

**Fix.** The command takes in the earlier release's files as a start would. Commands that need a node's files refuse under the variable as under the flag.

**Test.** `admin_token_before_upgrade_suspends_users` and `admin_token_ignores_the_named_node`.
