# A room has a bounded number of keys

**Found by** a tester (a model), as an untried lead: a modified member's `OldKeys` names any number of keys, and every member's node reads a topic for each.

**Cause.** Only the keys of removed members were bounded.

**Fix.** Members' words count from the one who names fewest keys up, as long as all fit in 4,096. Nothing is learned, read or passed on from the lists of the rest.
A true key may be among those, so pages, and removals that would void unread messages, are refused meanwhile. The refusal names whom to purge. Sending and live messages go on.

**Options that lost.** Cutting each author's list silently loses history: an honest node lists true and false keys together when the room moves, and a cut cannot tell them apart.

**Cost, and what is left.** A modified member can still get that room's pages refused. One who stays just under the limit has their keys passed on, and the refusal may later name an honest member.

**Test.** `a_members_false_keys_are_not_read_and_pages_are_refused_until_he_is_purged`.
