# Groups waited for a store that had handed over

**How it showed.** Three of 600 turnover trials ended with stores waiting for one that had left, said that it had handed over, and been destroyed.

**Cause.** Some keeper remembered a passing group with that store. Nobody had been ready in it, so no generation stood for it, and the leaver had kept nothing of it. With two other keepers restarted, every keeper of that group had to answer. That the leaver had nothing to say was known only to the leaver.

**Fix.** It signs a *farewell* into the directory once it keeps nothing, and then counts as a keeper that has answered with an empty disk. A revoked store may sign one too, once. Leaving alone is still [no such word](when-a-store-may-answer.md#departed-is-not-dead).

**Tests.** `nobody_waits_for_a_store_that…` in the simulator's `regrouping` tests.

**Cost.** One record for each serial whose store has gone, and 2 s more before a store says that it has handed over. If no neighbour fetches the record in that time, the wait remains, and `give-up` ends it.

## A revoked store that never handed over

One of 1,700 later trials ended so. Nobody takes a new listing from a revoked store, so one that has such a listing keeps a directory of its own. That listing was in the digest of departures, so the store shared no epoch with its fellows, and could be no source either. That was found by reading, and then scripted: `a_revoked_store_hands_over_though_it_has_a_listing_that_nobody_takes`.

Revoked stores are now left out of the digest, which [generations](generations.md) have made safe. Groups near one catch up once at the upgrade.

That left two of 4,900 trials. Their guests had shared an epoch only with one another, and were revoked before any live store had their listings. Keepers drop the notes of a node that is
neither listed nor a member, so those waited for good. A ready keeper now answers such a node's beat by saying that it takes nothing from it, and keeps no state for it. It hears the node only if it waits
for it, as for one that was replaced on its serial and then revoked. `a_revoked_store_hands_over_though_nobody_has_listed_it` shows it. That answer could lose data, and [a merge has replaced it](revoked-and-unlisted.md).
