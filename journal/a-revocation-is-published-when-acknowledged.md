# A revocation is published only when it is acknowledged

**Found by** a model, as a lead from reading the code.

**How it showed.** With a core that stores a publish and refuses it, `revocations_owed` became false. It was not tried on real processes.

**Cause.** A hash counted as published once a page showed it, though one store alone might hold it.

**Fix.** Only an acknowledgement counts. `revocations-published` in the data folder has the digest of the last list that was acknowledged whole. A start with any other list publishes all again, at 32 bytes a hash.

**Test.** `a_revocation_that_a_failed_publish_left_in_history_is_still_owed`.
