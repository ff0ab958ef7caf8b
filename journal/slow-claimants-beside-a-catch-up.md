# One member could hold up a group that was catching up

**Found by** a model that tested the [limit on claimants](forebears.md).

**How it showed.** Three stores of one member left, claimed a span that they had never kept, and sent next to nothing. Their departure made its keepers catch up, and its pages were refused for as long as they went on.

**Cause.** Only a ready keeper limited its wait for claimants. A catch-up merged from them to the end.

**Fix.** After 30 s, a catch-up goes on without claimants for which a ready keeper would no longer wait: they are under three families, no keeper remembers them in the span, and their bytes have bought no time for 30 s.
Its other sources must suffice. The claimants are then heard as if they had come once it was ready.

**Wrong at first:** that this trades a refusal for a hole. The same claimants, had they come a second later, would have met ready keepers and the same limit. So it allows no page that was not possible before.

**Test.** `posers_that_meet_keepers_which_catch_up_stop_reads_only_briefly`, which was expected to fail.

**Cost.** Unknown successors of three restored stores, if that slow, are no longer waited for by the luck of meeting a catch-up.

**What is left.** A store that really kept the span is still waited for, and so are three families.
