# Sign-up links of 0.3.0 end with their admin token

**Found by** a tester, a model, in an earlier fix.

**How it showed.** A thief's link from 0.3.0 made users after the token was replaced, if that happened in the upgrade's start or a backup was restored.

**Cause.** Each start adopted links that had no series into that of whichever token it had.

**Fix.** No token adopts them. They share one name in the list of revocations, which is listed before any admin token is replaced and when links are closed. So the network keeps it too.

**Tests.** `old_backup_revives_link`, which also checks that an upgrade alone keeps the link.

**Cost.** One more hash in a node's revocations. A node that loses its data folder ends such links if it had ever replaced its token.

**Wrong guess.** To adopt them under the token that the data folder last saw. A restore of `accounts.db` alone would still have revived them.

**A second tester, a model, broke the first fix.** The link worked under a new node key, whose list lacks the name (`new_key_revives_old_link`). So `accounts.db` notes that name, which is the key's own, beside each such link. A folder that has never run, and finds an `accounts.db`, ends them too.
