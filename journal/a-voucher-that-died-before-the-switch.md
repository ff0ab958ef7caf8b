# A keeper that died just before the switch

**Found by** a model, as what was left of [copying first](copy-first.md).

**How it showed.** A keeper lost power half a second before a leave took effect, and 242 of 800 requests were refused.

**Cause.** The rehearsal had passed over what that keeper and two others held. It did not answer again, so the rest made a third copy of all that before they served. Had it died a second later, repair would have done so in the background.

**Fix.** The word of one absent voucher stands, if the group is the very one that was rehearsed. It must have been a keeper of every group that any source remembers, be in the same life, and not yet count as silent, fenced or given up.

Asking every keeper once more just before the switch was only reasoned about. It would shorten the window, and not close it.

**Wrong at first.** The rule lacked the life. [The model](models/copy-first.rs) then found a voucher that lost its disk after the rehearsal, caught up without the message since others held it, and fell silent.
A keeper that has caught up in a new life has told three fellows, so some source knows.

With that the model has no fault in 96,842,725 states for the first of its four subjects, a newcomer. The second ran out of 24 GB with no fault found, and the other two were not run. So the check is partial.

**Test.** `nothing_is_refused_though_a_future_keeper_dies_just_before_the_switch`, which was expected to fail.

**Cost.** Some messages have two copies in reach until repair, as after any death.

**What is left.** A voucher that is new to the span may have dropped its copies, so its death still makes the rest compare everything.
