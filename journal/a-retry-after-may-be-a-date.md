# A `Retry-After` may be a date

**Found by** two testers, both models (N92, `retry_after_date_ignored`). A receiver that named a time a minute away was tried again after a second.

**Cause and fix.** Only seconds were parsed. A date now counts from the answer's own `Date`, so that the two clocks need not agree, and without one from the node's clock.

**Test.** `a_pause_is_asked_for_in_seconds_or_by_a_date`.
