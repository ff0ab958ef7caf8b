# The timeline saves the blocks that its verdicts rest on (N22)

**Found by** the testers *chat*, *operator* and *record*, models. Messages stayed hidden for good if their block was lifted by a restart.

**Cause.** Only a change of the list caused a review, and each start began with an empty one.

**Fix.** The list is saved with the verdicts, [as revocations are](verdicts-keep-their-revocations.md), so a start sees the change.

**Test.** `a_start_goes_by_the_blocks_and_revocations_of_its_day`, and the case `unblocked_stays_hidden`.

**Cost.** One row.
