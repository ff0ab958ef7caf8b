# What only a second key opens is published again

**Found by** a model tester. A node had run under a second `users.key`, and got the first back. A sibling that was added later lacked the users and revocations of that time.

**Cause.** A record counted as in the network if any of the node's keys opened it, but a sibling gets only the one that seals.

**Fix.** Only that key's messages count as found or as renewals, and `sibling secret` waits until all is published under it.

**Test.** `second_key_keeps_users_from_siblings`, also with `--revoked`, and `what_only_a_second_key_opens…`.
