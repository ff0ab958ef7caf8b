# A crowd does not repeat its failed read

**Found by** `a_crowd_whose_shared_read_is_incomplete_does_not_try_it_again_one_by_one`, which under load counted 22 to 26 pages, not 21, in 9 of 300 runs.

**Cause.** The shared read could fail before the last of the crowd had asked. The next then found no feed to join, and started another from the same cursor.

**Fix.** No feed starts from a cursor while one that read from there in vain is still kept. The test is unchanged.

**A wrong guess.** Counting the failed feed as one that can be joined left 11 failures in 600, since every 16th miss starts a feed.
