# A disk that is rolled back keeps its files' dates

**Problem.** A model tester had shown that a replaced admin token works again if the disk is rolled back whole to 0.4.0 after the node was off for a retention. Such a disk has the very bytes of an upgrade, so [the last attempt](a-second-look-at-known-losses.md) left it.

That attempt rejected the folder's dates, since an idle relay saves no time and a copy has new ones. Neither holds against using both signs. A copy is caught by its birth already, and an original has true dates. A date that is too old costs only a `user confirm`.

**Fix.** A folder that has never had `users.key` counts as whole at the last write of its idempotency keys, its usage or its `users.json`, which no start touches before it opens its users. Every revocation that it lacks came later. The date goes into the new key, so a crash does not lose it.

**Tests.** `forgotten_log_revives_access --keyless --rolled-back` and `a_folder_of_an_earlier_release_is_as_old_as_its_last_write`.

**Cost.** A node of 0.4.0 that has written none of those for 26 days needs `user confirm` at its upgrade, which closes its links.

**Left,** by reasoning. A rollback to before the first start of a folder that 0.4.0 or earlier made, if the operator had put her own admin token there. It has no such file. A folder of a later `join` has a dated `users.key`.
