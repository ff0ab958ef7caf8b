# An old disk agreed late beside dead partners

**Found by** reading the limits in the documents against the third promise.

**How it showed.** A store started on an old disk inside a partition, and 50 of its 60 partners stayed dead. Ten seconds after the heal, some checkpoints still differed.

**Cause.** It cannot know which partners are ahead, and all shared a budget of two dials a second.

**Fix.** A partner that holds a checkpoint, and has not been met since the start, waits 4 s at most for that budget.

**Test.** `an_old_disks_checkpoints_agree_as_soon_though_most_partners_stay_dead`.

**Cost.** After any start, each dead partner costs a dial every 7 s.

**What is left.** That ends after a day, since partners that are gone for good add up, and their addresses pass to others (`many_unmet_partners_are_called…` is expected to fail). It also pauses while handshakes are slow, as when many nodes start on one machine.
