# A cursor skipped what had expired, and said nothing

**Found by** the trials, with only expiry, blackouts and partitions: 2 seeds in 700.

**Cause.** A keeper notes the arrival clock 16 times in a retention, to tell later which cursors have expired. It was to do so only while ready, but asked whether it knew its spans, which a store also does while it waits after a start.
Its clock then still goes on from its last arrival, or from 1970. With such readings at most keepers, the notice came up to two days late. Newcomers learnt them too.

**Fix.** A reading is taken only while some span is ready.

**A second cause** showed in seed 37 once that was mended. A store took its fellows' readings by their ages. After an outage of all, counts differ, so one that was ahead put each reading that much too late, though messages expire by their dates.
It now goes by the lower of the two counts.

**Tests.** `a_reader_is_told_of_expiry_though_its_keepers_have_once_had_to_wait_after_a_start`, and `a_store_whose_count_is_ahead_learns…`.

**Cost.** None.
