# A sibling's user stops no start

**Found by** a model tester. A user who was added on one sibling with the name of another's admin kept that one from ever starting again.

**Cause.** Each node checked a new name only against its own admin, and its start against all users.

**Fix.** Siblings keep their admins' names in the log, and give none of them away. If one is given all the same, by 0.5.0 or in a race, the node starts and its health warns.

**Test.** `siblings_user_stops_the_start`. Its user is now added through 0.5.0, since this release refuses.
