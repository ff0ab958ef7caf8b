# The only person in a community could not leave it (N103)

**Found by** a tester, a model.

**How it showed.** `leave` got `400`, "make somebody else an owner first".

**Cause.** The founder's key counted as another member, but not as another owner, since it had not joined.

**Fix.** A founder who has not joined counts as neither.

**Tests.** `owner_cannot_leave_empty_community`, `the_last_person_in_a_community_can_leave_it`.

**Cost.** None.
