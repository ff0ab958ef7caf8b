# An old note in memory vouches for no token

**Found by** the tester `suspects`, a model (N7 and K42, `token_returns_after_restore`).

**How it showed.** A folder was copied, the copy ran and revoked tokens, and the first folder was started with no reboot between. The tokens worked, and for good if it had never run.

**Cause.** The note in shared memory lasted until a reboot, and a first start never read the network.

**Fix.** Every start reads the topic. The note has the machine's uptime, a running node renews it each minute, and it is good for ten. After a longer stop, tokens wait as after a reboot.

**Test.** `a_folder_that_has_only_run_as_a_copy_learns_that_copys_revocations`, `a_folder_that_was_left_for_a_while_admits_no_token_on_its_own_word`.

**What is left.**

| case | what would end it | why that is not built |
|---|---|---|
| `moved`: there and back within ten minutes. Tokens work until the node has read the topic. | Doubt at every start. | A node that restarts while that one topic is out of reach would serve nobody, and tests promise that it does. |
| `late`: a restore on a new machine after a retention off revives an admin token. Users wait for `user confirm`. | Every node publishes and renews a sign of life, and stays in doubt if it finds none. | Every idle node would store messages, and a long stop would need an operator. It is worth trying. |
