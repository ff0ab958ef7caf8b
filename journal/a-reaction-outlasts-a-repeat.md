# A reaction outlasts a repeat of its message

**Found by** a tester, a model (`reaction_expires_before_repeat`).

**How it showed.** A sender repeated a keyed message after a restart. A newcomer then got that message without its reaction.

**Cause.** Stores keep the repeat for a retention from then. Only a reaction's own node can publish it again, and none did.

**Fix.** A node that gets another copy of a message renews its own accounts' older reactions to it, as it does edits. It waits until one is half a retention old, so a sender who repeats all the time cannot make others pay for each.

**Tests.** The script, which failed before. Its set-up now demands that the repeat came before the reaction had expired.

**Cost.** One publish for each such reaction, whose button may change its place. A reaction still expires first if its author has left, or their node is off or runs 0.3.0.

**A bug of this fix,** which a tester, a model, found (`renewal_revives_purged_reaction`): a node that woke from a pause chose a reaction, then read its purge, and signed the renewal as coming after that.
The driver now checks that the first still stands as it signs the second. Edits had the same gap.

**Not chosen.** Saving each acknowledgement would spare this repeat, but not one after a failed first try.
