# `status` exits with 1 while the node is not ready

**Found by** a tester, a model.

**How it showed.** A script that ran `ledgerpost status` took a lone store for sound.

**Cause.** The command only printed the state.

**Fix.** It prints all, and then fails. With `--json` it still succeeds, since programs that read `not_ready` expect that. `doctor` also no longer calls a revoked node a member: its check of the files says that it has a credential.

**Tests.** `status_succeeds_while_not_ready`. The operator's tests check the exit status of every `status` that they wait for.

**Cost.** A script that only prints the status under `set -e` now stops beside a node that is not ready.
