# Siblings give a name once

**Found by** a model tester. `user add sam` on two siblings at once succeeded on both. And `user quota` on one did not know a user whom another had just added.

**Cause.** The first call read the log before it wrote, and not after. The second did not read.

**Fix.** Once a new user is stored the node reads again, and withdraws her if she has a namesake. At least one of the two finds the other. Both may, and both then say to retry. A quota reads first.

**Test.** `siblings_give_one_name_twice` and `sibling_refuses_new_users_quota`.

**Cost.** One more read for each user who is added among siblings.
