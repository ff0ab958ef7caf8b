# A ban lapses while all nodes that have it are off (K19, open)

**Found by** a model, reading the manual. `a_ban_holds_while_all_nodes_that_have_it_are_off` shows it, and is expected to fail.

Bob's node is off. Ada bans Eve, and then hers is off too, until stores have dropped the ban. Bob's returns and renews the room, and Eve joins. The ban holds again as soon as Ada's node is back.

**Why no fix keeps the other promises.** Take the same history without the ban. Stores hold nothing of the room in either, and Bob's disk is the same. So every node that runs is in the same state in both, and must answer Eve alike.
It can admit her in both, which is this bug, or refuse her in both. Only keeping the record somewhere else makes the two differ.

| option, on paper | verdict |
|---|---|
| After a gap in the log, admit nobody until a moderator's node is back | That is refusing in both. A room whose moderators have gone could never be joined again after a month's pause, and a lapsed deletion or demotion would need all reading and writing stopped too. |
| Stores keep rooms' logs for good | They cannot tell a log from any other sealed topic, so anybody could store anything for ever. |
| Nodes outside the room renew it | The same, with those nodes as the stores. It holds only until they are off too. |
| Renew at a tenth of the retention, or as a node stops | It moves the bound from a half towards the whole retention, for up to five times the renewals. The test's history is unchanged. |
