# One wrong clock at the founding made a keeper say `expired` for days

**How it showed.** The trials, once they checked for vain notices: about one seed in 200. One store's clock was 40 or 400 days ahead when the network began.
Every cursor then heard `expired` wherever that store was one of only two that were read, as among three stores.

**Cause.** Its count began at its own clock, and was put right a second later. But its note of how far it had expired could only rise, and was saved.

**Fix.** That note falls with the count, so that it stays as far behind it. No message expires early, so whatever went by the higher count was that old.

**Test.** `a_count_that_began_too_high_leaves_no_claim_that_new_messages_are_gone`. **Cost.** None.
