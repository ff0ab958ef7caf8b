# A new subscription's progress is synced with it (N121)

**Found by** the tester *disks*, a model. After a power cut, a webhook that was five seconds old missed a mention.

**Cause.** The subscription was synced in `accounts.db`. Where it began was in `rooms.db`, and was not, so it began anew.

**Fix.** A round that writes a subscription's start or its floors syncs, [as for a mark](a-mark-waits-for-its-sync.md).

**Test.** The case `power_cut_forgets_new_webhook`.

**Cost.** One sync for each new subscription, and for a subscriber's join.
