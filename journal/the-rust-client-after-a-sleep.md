# The Rust client's order after a sleep

**Found by** reading the code.

**How it showed.** A machine's steady clock stands still while it sleeps, so the client's idea of the node's clock is old when it wakes. Publishes that were begun before it had a new connection took old stamps.
After an hour's sleep the node refused those, and each took a new one at its retry, behind publishes that were begun later: history had 2 before 1. After five minutes the node took them, and they were dated before messages that had been acknowledged earlier.

**Cause.** Each publish renewed its own stamp, and only after a refusal.

**Fix.** A topic's queue holds the stamps of all publishes that cannot have been stored. When the clock jumps or a stamp is refused, it lets those in flight end, and renews the rest in their order. The TypeScript client stamps as it sends, and did not have this.

**Tests.** `publishes_keep_their_order_after_the_client_has_slept…` and `a_publish_is_not_dated_back_by_a_shorter_sleep`. Both fail without the fix.

**Cost.** One pause of about 50 ms for the publishes that are under way at a jump.

**What is left.** A publish that was written to a connection which had died in the sleep may have been stored, for all the client knows, so it keeps its stamp. After a long sleep it fails, and says that it may have been stored.
