# A crossed leave ends no later grant

**Found by** the tester `record`, a model (N128, `crossed_leave_spoils_next_invitation` and `promotion_gives_no_role`). An acknowledged invitation or promotion had no effect, with no fault.

**Cause.** A removal that has not seen a leave voids it, as an `undo` does. The rest, the fix and its cost are in [A grant names void removals too](a-grant-names-void-removals.md).

**Tests.** `overruled::an_invitation_admits_one_whose_leave_was_undone_or_crossed_a_removal` and `a_promotion_gives_its_role_to_one_whose_leave_was_undone`.
