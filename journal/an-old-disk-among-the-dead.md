# An old disk agreed late beside dead partners

**Found by** reading the limits in the documents against the third promise.

**How it showed.** A store started on an old disk inside a partition, and 50 of its 60 partners stayed dead. Ten seconds after the heal, some checkpoints still differed.

**Cause.** It cannot know which partners are ahead, and all shared a budget of two dials a second.

**Fix.** A partner that holds a checkpoint, and has not been met since the start, waits 4 s at most for that budget.

**Test.** `an_old_disks_checkpoints_agree_as_soon_though_most_partners_stay_dead`.

**Cost.** After any start, each dead partner costs a dial every 7 s.

It pauses while handshakes are slow, as when many nodes start on one machine.

## After a day

**Found by** reading that fix, which ended after a day. Partners that are gone for good add up, and each dial sends about 5 kB: 4,096 of them would take 8 TB a month.

**Fix.** From then on such a partner gets a *knock* of 14 B every 3 s. Only its own key answers, and it is then dialed as on the first day.

**Tests.** `an_old_disks_checkpoints_agree_within_ten_seconds_of_a_heal_that_comes_days_after_the_start`, `many_unmet_partners_are_called…`, and `a_knock_is_tiny…` in the transport.

**Cost.** Two new kinds of packet. With its headers, a dead partner costs 36 MB a month until it is forgotten. Whoever knows a node's id can ask whether it is at an address, which a dial would show too.
