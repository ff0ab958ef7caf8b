# Every store was revoked, and new ones served empty history

**Found by** a tester of the operator's tools.

**How it showed.** Two operators had three stores each, and were revoked through two nodes that had not heard of the other revocation. Three new stores joined while the old ones were paused.
Complete pages lacked all 300 messages for good, and the old stores said that they had handed over.

**Causes.** New stores learn a span's earlier groups from the directory before, or from its keepers. With no store left there were neither, so they were ready at once. And ready keepers took nothing from a revoked store.

**Fix.** A store that comes to a span from a directory of under three stores waits for each one that has left or been revoked without a farewell. Any keeper that has been ready ends that wait, as it stands for them.
The second cause has [a fix of its own](revoked-stores-with-the-last-copy.md#three-that-were-revoked-before-they-met-the-rest).

A stricter check in `revoke` was only reasoned about. Two nodes that are both up to date can still revoke at the same moment.

**Too narrow at first,** as a tester of the fix showed. New stores that joined before they heard of the first revocation knew of only that half, and took its farewells for the end of their wait.
The same wait now begins when all of an earlier group have gone, at a store that has never been ready in the span.

**Tests.** `new_stores_wait_for_revoked_ones_if_no_other_is_left`, and the one after it.

**Cost.** Such a network also waits for stores that were revoked and switched off long ago, until they are given up.

The same tester then found [a case that needs no revocation](heirs.md).
