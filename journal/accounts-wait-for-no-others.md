# One account's failed send held up all others of its node

**Found by** a model tester (`failed_send_holds_a_room`).

**Cause.** A room's records had no sender, so the origin and readers kept one order for all accounts of a node. A message named another account's, which then failed.

**Fix.** Each account has [a line](one-line-for-each-sender.md), and its records carry a sender's name that is made from its id. Rooms never read that field, and readers of 0.5.0 keep senders apart by it.
A line alone would not do: readers hold a sender's messages behind each other, whatever they name.

A sender's own next message now waits at the origin for a quick failure, and names the one before. That serves the case's `--joiner`.

**Cost.** 17 bytes a record. Whoever can read a room's topic can tell which records one account has paid for.
