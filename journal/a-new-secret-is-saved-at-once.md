# A new secret is saved before the removal returns

**Found by** a model tester. A backup made within 5 s of `sibling remove` had the old `users.key`, and a retention later opened nothing.

**Cause.** A read saved the files only if the copy had not been whole.

**Fix.** A read that changes the key saves it, and the removal fails if that does. [Handovers now stay](handovers-stay-in-the-network.md), so the older backup would work too.

**Test.** `backup_after_removal_has_old_secret`.
