# A revocation was confirmed while one node had it

**Found by** a model tester. `revoke` answered once its own node's disk had the record. A stop and a restore just afterwards undid it for good.

**Fix.** The answer also waits until a listed store has announced the same directory. Otherwise it is `503` after 6 s, and says that this node has made it. Stores of 0.5.0 announce their versions already, so the wire is the same.

**Test.** `restore_undoes_revoked_invitation`. **Cost.** About two round trips for each revocation.
