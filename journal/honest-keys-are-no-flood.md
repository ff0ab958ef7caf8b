# Honest keys are no flood

**Found by** the stress tester, a model (N115, `many_keys_reread_private_room`). After 665 removals in a room of 1,000, each further one had the node fetch the whole log again, and a newcomer could not join.

**Causes.**

1. No verdict rests on a key, so keys counted among the 64 MiB that anybody may sign. The owner's were shed, and read again at the next change.
2. Each move lists all older keys, so the lists grow with the square: 340 MB at 4,096 keys, of which every change hashed each entry.
3. A node that had let go of sealed items read the log again at each change that counted. Only a key can open those. So a newcomer began again with each page, and a removed member's node after every removal.

**Fix.** Keys have a bound of their own, which grows with each departure by a copy for each person. A list is dropped once a stored one of the same author has all its keys. Only a new key has sealed items read again.

**Not built.** Keeping only the room's latest list: its author's word ends with his removal, and the remover's list may never be stored. Lists that name only the last key would end the square on the wire too, but 0.5.0 would take each for incomplete, and publish the whole.

**Cost.** A member with a modified node can make others hold 64 MiB more, and more after removals. The copies themselves stay for two retentions, 90 kB a key in a full room, and a newcomer reads the log twice.

**Tests.** `the_keys_that_many_removals_call_for_are_no_flood` and `with_thousands_of_keys_…`.
