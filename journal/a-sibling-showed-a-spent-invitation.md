# A sibling showed a spent invitation (N65)

**Found by** a tester, a model. An invitation that was accepted, to a room that was then left, stayed open on a sibling that had been down.

**Cause.** Only declines were entries of the account's backup. A join closed its invitations on its own node alone.

**Fix.** One function answers invitations, and it always writes that entry: at a decline, a join and a leave.

**Tests.** `an_invitation_that_was_accepted_is_closed_on_a_sibling_that_was_away`, and the case `sibling_shows_spent_invitation`.

**Cost.** One more small publish for an accepted invitation.
