# A backup that is copied into `users.json` begins a new era

**Found by** a tester, a model.

**How it showed.** An older `users.json` was copied over a killed node's with `cp`. A missing user was added again and revoked. A newer backup then let her first token in at once.

**Cause.** `cp` keeps the file's birth, so it counted as the node's own. The node warned of a restore, by the time of the change, but kept its era. So the data folder vouched for the newer backup.

**Fix.** A file that the node did not change last begins a new era too.

**Tests.** `backup_copied_in_place_revives_token`.

**Cost.** After an edit or a `chmod` of the file, restoring an earlier backup needs `user confirm`.
