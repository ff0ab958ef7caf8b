# Users and rooms take turns on the rooms' thread

**Found by** the tester guards (a model), as N62. `long_messages_stop_rooms` showed it: messages that took 40 ms each to index, at 100 a second, stopped unrelated rooms on other nodes.

**Cause.** The engine took in and indexed all its mail before any call. At 128 MiB of backlog its one mailbox closed, and all rooms started over.

**Fix.** Calls wait by user, and mail by room or account. Whoever has had least time goes next, for about 5 ms, and a round commits after 20 ms.
A stream whose room has 4 MiB waiting is ended, and pages, which come only as they are asked for, bring the rest.

Turns alone would have left the flooded room a minute behind, and a ban must first read all of it. So past 64 KiB a round, the words of texts over 1 KiB are indexed later, in turns of their own.
Authors and mentions are indexed at once, so counts stay exact. A search waits up to 1 s for its rooms, and then says `complete: false`.

**Cost.** `rooms.db` has version 3, with the table `unindexed`. A message that is indexed later is written twice. A run of over 192 characters after an `@` is no mention.

**Tests.** The script, `time_is_shared_evenly_…`, `a_room_that_has_overrun_its_node_…` and `a_flood_of_long_messages_is_indexed_later_…`.

## All the turns

| what | rule |
|---|---|
| calls, and what the network brings | Of the users and rooms that have work waiting, the one that has had least of the node's time goes next. A room that falls 4 MiB behind catches up page by page. |
| changes to one room | Accounts take turns, so a ban waits for at most one change of each other account. Past 256 waiting calls in a room, an account gets `503`. |
| removals, purges and expiry | While a node works through thousands of a room's messages, only calls in that room wait, and its members' `me` and `updates`. Those wait for no change that comes after them. The removal itself is answered at once. |
| backlogs, and rooms that were left | A large backlog is put in order in its room's turns, and only calls in that room wait. A room that all the node's users have left is deleted bit by bit. |
| a private room's keys | Each removal adds one, for two retentions, and leaves that come together share one. Among over 64 members one node makes that, and a message waits up to 3 s for it. Past 4,096, pages get `503`, which names the member to remove with `purge`. That a modified node can cause this, and have an honest member named, is a [known issue](../README.md#known-issues). |
| searches | They hold up no other call. A node runs four at a time, and one for each account. Past 64 waiting ones, an account gets `429`. |
| long searches, and long pages | Once an account's have taken 2 s, they get an eighth of the time, and otherwise `429`. |
| unread answers | They count in their user's [memory](../docs/api.md#users-and-limits). |

If rooms stand still for 5 s, the node's status has a warning.
