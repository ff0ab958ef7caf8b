# Files of 0.5.0 read the old topic again

**Found by** a model tester. A user and an admin token that were revoked while the node had gone back to 0.4.0 worked again once a backup of 0.5.0 was restored.

**Cause.** The topic of 0.4.0's revocations was read once for each `users.db`.

**Fix.** It is read again whenever 0.5.0 was the last to write that file. To read it at every start would cost each node a third read, and make one more group of stores able to keep its users out.

**Test.** `restore_forgets_revocation_of_0_4_0`. With `--last` it goes back from this release to 0.5.0.
