# A merge that began without two keepers waited for a revoked store

**Found by** `a_revoked_store_that_trickles_does_not_stop_keepers_that_catch_up`, when a change to the ledger's frames moved its seeds. It failed in 1 of 22.

**Wrong guess.** That the power cut did it. In that ring the trickling store is itself a keeper, and after a power cut all five must answer, which is the price of a right answer. But with no cut, two keepers were still not ready after two minutes.

**Cause.** A merge begins once its sources suffice. Theirs counted the revoked store and two others, so it could not do without the revoked one. Two more keepers were sources, but their answers did not count, and nobody is asked again during a merge. My first fix looked only for keepers that were no sources, and changed nothing.

**Fix.** After its 30 s such a merge drops the revoked sources if a linked keeper does not count in it, and another begins.

**The test was split.** It cut the power 5 s after the revocation, and passed only if the keepers had happened to be ready by then. It now demands that all are ready within 75 s, and then cuts, over six seeds.
The old steps stay as `…that_lose_power_before_they_have_replaced_it`, which is expected to fail.

**Cost.** Beside a linked keeper that never answers, a merge that needs a slow revoked store begins again every 30 s. It keeps what it has copied.

## Two more tests that hung on their seeds

`no_page_is_served_while_homes_copy_from_a_restored_store…` and its twin with crashes failed in seed 5 once the core had changed. They meant to judge pages from when a keeper has begun to copy, and took any message on a disk for that. But each store has a dozen from before the heal, so they judged from 1 s after it.
In that seed no keeper had any of the topic at 1.09 s, and one had begun to refuse reads. The hole was that of K1, which has its own test. They now judge from the first copy, or from 2 s at the latest. That is a second less strict than they were in effect.
