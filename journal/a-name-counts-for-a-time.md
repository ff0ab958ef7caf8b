# A nick counts in the messages of its time

**Found by** testers, models.

**How it showed.** The IRC nick of a user whose account had another name mentioned nobody.

**Cause.** Every message was matched against the present name. Adding the nick to that [gave old messages new mentions](every-shown-name-can-be-mentioned.md).

**Fix.** Each way to mention an account has a range of positions. A nick's begins when the node finds that the account has another name. The present name counts everywhere, as released. Pages, counts, searches and notifications use the same ranges.

**Tests.** `irc_nick_mentions_nobody`, and both in `ledgerpost/tests/rooms/mentions.rs`.

**Cost.** The table `aliases` in `accounts.db`, which 0.3.0 ignores. It stays behind at a move, as the nick does. A count takes one query for each range.

**A failed attempt.** A former name got a range too, up to the change, and `rename_drops_due_mention` passed. But the check of rolling upgrades demands that an account keep its mentions at a move, and the ranges stayed behind.
Taking an export's name for a former one fails the check of 0.3.0's files, and a later export has no such name. So that part was undone.

## Former names are part of the account

**Fix.** `rename` adds the old name, and the position at which it ends, to the account's entry for its name. So they are in its backup and its export. Positions are close to times, and mean the same on any node.
Former names add up whatever the entries' versions, since 0.3.0 renews an entry without them. An export has the nick as one more.

**Tests.** `rename_drops_due_mention`, which failed before, and `former_names_and_a_nick_keep_their_mentions…`.

**Cost.** A field at the end of that entry, which 0.3.0 skips. It holds the last eight names. A change of name through 0.3.0 leaves none.
