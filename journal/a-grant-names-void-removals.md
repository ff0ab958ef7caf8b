# A grant names void removals too

**Found by** the tester `chat`, a model (N39, `invitation_admits_nobody`). After a leave and a removal with `undo`, an acknowledged invitation admitted nobody.

**Cause.** A grant named only the removals that counted. The `undo` had voided the resignation, but only for the old grant, so it ended the new one.

**Fix.** A grant names each removal of that person that could come to count, up to 1,000 void ones, and lifts void bans. It leaves out those that it would beat, since to name one is to accept it.
The planner then works out the roster with the grant, and refuses the call if that gives no role.

The same mistake was in calls that found nothing to do. An `invite`, `unban` or `set_role` rested on somebody else's record, and went with an `undo` of that person. Each now signs its own.

**Cost.** Such a call takes a publish. A repeated demotion moves a private room again. The roster's rules are unchanged.

**Tests.** `overruled::an_invitation_admits_one_whose_leave_was_undone_or_crossed_a_removal` and `an_undo_leaves_what_another_has_asked_for_too`.
