# A revoked store that trickled stopped keepers that caught up

**Found by** testing [the limit on claimants](merging-before-handover.md) in the simulator.

**How it showed.** Three former keepers handed over at 1 kB/s, and were revoked. The keepers served again, but after a power cut they refused every page for as long as those kept sending.

**Cause.** A catch-up merged in full from every store that claimed the span.

**Fix.** After 30 s a merge goes on without revoked sources, if the rest are enough, one of those has been ready in the span, and no earlier catch-up had to do without them.
They are then merged from in the background, as by any ready keeper. That they may know of a group which no keeper does no longer matters, since [heirs](heirs.md) are named.

**Too narrow at first.** A merge that had lost a needed fellow was not enough with them or without, and so kept them. It now drops them too, so that another can begin.

**Test.** `a_revoked_store_that_trickles_does_not_stop_keepers_that_catch_up`.

**Cost.** Pages lack what only such a store holds until it is copied, as they already did among keepers that were ready. One that is not revoked [is still waited for](forebears.md).
