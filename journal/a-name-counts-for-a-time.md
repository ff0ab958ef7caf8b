# A name counts in the messages of its time

**Found by** testers, models.

**How it showed.** A change of name dropped the unread mentions of the old one, and a notification that awaited its retry. The IRC nick of a user whose account had another name mentioned nobody.

**Cause.** Every message was matched against the present name. Adding the nick to that [gave old messages new mentions](every-shown-name-can-be-mentioned.md).

**Fix.** Each way to mention an account has a range of positions. A former name's ends at the change, and a nick's begins when the node first has the account. The present name counts everywhere, as released. Pages, counts, searches and notifications use the same ranges.

**Tests.** `rename_drops_due_mention`, `irc_nick_mentions_nobody`, and both in `ledgerpost/tests/rooms/mentions.rs`.

**Cost.** The table `aliases` in `accounts.db`, which 0.3.0 ignores. It holds at least the last eight names, and stays behind at a move. A count takes one query for each range.

**Wrong guess.** That every change of name happens when the node sees it. The check of upgrades imports an export with an old name, and old messages got mentions. Nothing is noted now until the backup has been read.
