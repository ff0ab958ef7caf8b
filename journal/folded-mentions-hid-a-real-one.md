# Folded mentions hid a real one

**Found by** a model tester (N95, `folded_mentions_hide_a_real_one`). After 2,100 mentions by a spammer who was then silenced, `me` counted none, though pages had an earlier one.

**Cause.** Each member judged at most 1,998 messages, to bound her count's time. `@room` had the same bound for all channels together, so those of one channel hid another's.

**Fix.** Both bounds are gone, since a [verdict is now shared](counts-that-members-share.md). It costs a flag in memory for each message that is judged.

**Test.** `no_number_of_folded_mentions_or_of_calls_elsewhere_hides_one`.
