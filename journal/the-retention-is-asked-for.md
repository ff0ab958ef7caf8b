# A node asks for the retention, and does not wait to come across it

Found by the testers `operator` and `chat`, which are models (N27, N28). After stores shortened the retention, a running node let its rooms' records expire.
Under a retention below 15 days, a new account's backup expired.

**Cause.** Only a page tells the retention. A log was paged only for some calls, and a new account's backup never.

**Fix.** Each log and backup is read at the start, and then three times in a retention, or hourly if that is sooner. One read of an empty topic every 20 s tells the node that the network's retention has
fallen, and brings those reads forward. Each topic still goes by its own keepers' word, since groups of stores change at different times.

**Not chosen.** Streams learn the retention in the core, but only at checks whose interval grows with it.

**Tests.** In `rooms/tests/rooms/copies.rs`, `a_room_and_a_backup_are_renewed_…` and `the_backup_of_an_account_whose_node_never_restarts_…`. The script `rooms_expire_after_shorter_retention` covers the 20 s read.

**Cost.** One empty read an hour for each room and account, and one every 20 s for a node with accounts. Records older than a new retention are missing for up to 30 s.

**Wrong guess.** That read first had the call number `u64::MAX`, which the core takes for one of its own and never answers. The model passed, and only the script showed it.
