# A home never copied what it had once passed over

**First found by** a tester of the core.

**How it showed.** While one keeper was full, a home returned and rightly copied none of 50 messages that three others held. It still copied none once that keeper had room, nor after a holder died.
The dead one was excused all the same, and two lost disks then left a complete page with none of the 50.

**Cause.** A merge remembers the buckets that differ and yet need no copying. It also remembered those that needed none only because three others held them. Repair forgot those before each
such comparison, but not after the last.

**Fix.** A merge that may pass messages over remembers nothing. That also covers catching up, and merging from former keepers.

**Test.** `a_home_copies_what_it_passed_over_once_no_fellow_is_full`. A first version had a home be the full one, and passed: that home's new copies made a bucket that nobody remembered.

**Cost.** A catch-up that takes several merges lists the buckets that differ in each.
