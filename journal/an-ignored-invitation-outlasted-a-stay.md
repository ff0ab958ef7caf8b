# The invitation of one who was ignored outlasted a stay

**Found by** a tester, a model. Invite, ignore, join by a link, leave, unignore: the old invitation was listed, and `accept` got `403`.

**Cause.** Answers went through the list that is shown, which leaves out the ignored. So a `decline` of such an invitation also succeeded and did nothing.

**Fix.** Joins, leaves and declines go through all open invitations.

**Cost.** None.

**Tests.** `ignored_invitation_outlasts_a_stay`, and `joining::a_join_or_a_decline_ends…`.
