# Users and rooms take turns on the rooms' thread

**Found by** the tester guards (a model), as N62. `long_messages_stop_rooms` showed it: messages that took 40 ms each to index, at 100 a second, stopped unrelated rooms on other nodes.

**Cause.** The engine took in and indexed all its mail before any call. At 128 MiB of backlog its one mailbox closed, and all rooms started over.

**Fix.** Calls wait by user, and mail by room or account. Whoever has had least time goes next, for about 5 ms, and a round commits after 20 ms.
A stream whose room has 4 MiB waiting is ended, and pages, which come only as they are asked for, bring the rest.

Turns alone would have left the flooded room a minute behind, and a ban must first read all of it. So past 64 KiB a round, the words of texts over 1 KiB are indexed later, in turns of their own.
Authors and mentions are indexed at once, so counts stay exact. A search waits up to 1 s for its rooms, and then says `complete: false`.

**Cost.** `rooms.db` has version 3, with the table `unindexed`. A message that is indexed later is written twice. A run of over 192 characters after an `@` is no mention.

**Tests.** The script, `time_is_shared_evenly_…`, `a_room_that_has_overrun_its_node_…` and `a_flood_of_long_messages_is_indexed_later_…`.
