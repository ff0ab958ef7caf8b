# An undo ended another moderator's approval

**Found by** [the plain model](a-community-beside-a-plain-model.md), in 2 of its first 400 seeds.

**How it showed.** Two moderators had removed a member, and he was then approved. An `undo` of one of the two silenced him.

**Cause.** A pass is a hash of its holder's removals. With one of those void, he needed a pass that nobody had given.

**Fix.** An approval also gives a pass for each set of removals that an `undo` could leave, of up to five authors.

**Tests.** `an_approval_outlasts_the_undo_of_one_of_its_holders_earlier_removals`.

**Cost.** Up to 32 passes for one who has been removed by many. Approvals from before this release lack them: approve again.

**Not built.** Readers could try the void removals too, but those expire. The `undo` could give new passes, but they would be its author's, and outlast an `undo` of the one who really approved.
