# A retry arrives anew though repair has just copied the failed try

**Found by** the author of [the last fix](a-retry-waits-to-arrive-anew.md), a model, by reading. Another model made it show.

**How it showed.** A publish failed, and at most one home had it. A stream began 2 to 4 s later. The retry was acknowledged, and the stream never gave it.

**Cause.** Arrivals within 5 s count as one try, so the origin holds a retry back for that long. But repair had meanwhile given the homes later arrivals, of which the origin knows nothing.

**Fix.** A publish that follows a copy is another try however soon it comes (`store::follows_copy`). The log gives it an arrival, and a stream's root passes it on.

**Test.** `…though_all_homes_have_just_copied_it`, which failed at 2 of 20 timings. The log's model has the new rule.

**Cost.** A first try that is slower than its own copy writes one more small frame, and a cursor may repeat it. No format changes. Keepers on 0.3.0 still miss such a retry.

**Wrong guesses.** The earlier test let two homes take the failed try, so only one needed a copy, and nothing showed. Changing the log alone mended nothing.
The same rule at every node of a stream passed too. But those note marks in place of arrivals, and one mark in eight looks like a copy's.
