# A retry expired by its first try

**Found by** the simulator (seed 1011312), and by a tester of the promises.

**How it showed.** Under a retention of 60 s, a publish failed and was acknowledged 40 s later. It was gone 20 s after that, and a cursor from between the tries said nothing.

**Cause.** A keeper that held the record noted only the new arrival, and kept the date. Repair had spread that date too.

**Fix.** A publish that comes over 5 s and 1/1440 of the retention after the held date writes the record again, with its own date. That is half of the margin by which messages are kept longer, so under 30 days no retry of the first half hour needs it.

**Rejected: a later date on the arrival alone.** The record's segment would be deleted all the same.

**Tests.** `a_retry_is_kept_for_a_short_retention_after_it_is_acknowledged`, `a_cursor_is_told_of_a_retry_that_has_expired_by_the_date_of_its_first_try`, and the log's model.

**Cost.** Such a retry takes the room and the allowance of a new message. Digests count it twice until the first frame expires, so fellows that hold it once list its bucket.

**A gap,** found by a tester of this fix: keepers that missed the retry kept the old date, and refilled disks took it from them. A home now [learns of a retry](a-retry-dated-by-its-first-try.md#the-first-trys-keeper),
and a copy's date moves up by as much as any source's arrival is later than its sender's (`a_retry_is_kept_its_time_though_all_its_keepers_get_new_disks`, which fails in 4 cases of 30 without the latter).
