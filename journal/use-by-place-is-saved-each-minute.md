# Use by place is saved every minute

**Found by** the project's own test (K38).

**How it showed.** Among 5,000 users, a crash forgot on which stores their recent use had fallen.

**Cause.** That file was always written whole, and so at most at 1,000 bytes a second.

**Fix.** It is kept like the file of days, by the same code: a save appends the active users' entries of the day. A stop still writes it whole, and a file of an earlier release is such a first line.

**Test.** `a_crash_among_thousands_of_users_forgets_no_minute_of_their_use_by_place`, which was expected to fail.

**Cost.** One more append a minute. An earlier release that opens the file after a crash sees only each active user's last day.
