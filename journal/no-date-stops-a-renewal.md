# No date stops a renewal, and the machine tells a copy's age

**Found by** a model tester, twice. After all clocks had been 40 days fast for 6 s, the users' log was not renewed, and a later restore revived a revoked token with no warning. And a node that had read its log under slow clocks refused every token after a stop of 5 s.

**Cause.** The node kept only the highest date of a renewal, and took a date in the future for recent. It judged its own files by dates alone, and dated a start's first read before it had neighbours.

**Fix** (`users/src/log/age.rs`).

- A run keeps the dates of all renewals. One that is over an eighth of a retention ahead neither vouches nor puts the next off.
- `users.db` notes the machine's boot and uptime at its last whole read. Within one boot that gives its age, and no date is asked. A disk that is rolled back comes with a new boot.
- A read is dated from its end, by the uptime.
- A log gets its first renewal as soon as it has records, and not after four days. So the network vouches for files that slow clocks have dated, even after a reboot.

**Wrong guesses, on paper.** I meant to renew at every leap of the clocks, for records that slow clocks had stamped. But stores expire by their own count, so those last their retention.
And I meant never to let the files' date go back. That keeps a fast date for good, which vouches falsely once true time reaches it.

**Tests.** `fast_clocks_stop_the_logs_renewal`, also with `--own`, `slow_start_locks_users_out`, and the first four of `users/src/log/tests/trust.rs`. `files_that_are_older_than_the_network_remembers…` now reboots between its starts, since within one boot a date ages nothing.

**Cost.** One more publish of a new log. After a reboot under clocks that are all over four days slow, a node admits nobody until they are right, or it is confirmed.

**Left,** by reasoning. A renewal that fast clocks have dated stays in the network. If the node is then off for a retention, and is restored from an older backup just when true time has reached that date, it vouches falsely. No reader can tell it from a true one.
