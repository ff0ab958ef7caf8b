# The only person in a community could not leave it (N103)

**Found by** a tester, a model.

**How it showed.** `leave` got `400`, "make somebody else an owner first".

**Cause.** The founder's key counted as another member, but not as another owner, since it had not joined.

**Fix.** A founder who has not joined counts as neither. In a private room the refusal stays while somebody is invited, who would come to a room with no owner. It now says to remove those.

**Tests.** `owner_cannot_leave_empty_community`, `the_last_person_in_a_community_can_leave_it`.

**Cost.** None.
