# Spared grants outlived the rescue

**Found by** a tester, a model, who was asked to break the fix. The plain model found the last symptom.

**How it showed.** After the founder had undone a thief and then his accomplice, another of his appointees was a moderator again. A role outlasted the `undo` of both who had given it. A rogue moderator's bans, long undone, came back with the rescue. One who had stepped down stayed approved.

**Cause.** [Our fix](an-undo-spares-its-targets-appointees.md) left a spared grant alone if another record had ended it, or if its holder had an equal one. And it named all that counted once the target's own changes were void.

**Fix.** Every spared grant gets a demotion by the rescuer, which names only what counted before.

**Tests.** `second_undo_returns_a_thiefs_moderator`, `role_outlasts_undo_of_both_givers`, `rescue_revives_an_undone_moderators_bans`.

**Cost.** The rescue does not bring back the bans of an honest moderator whom the thief has undone. 0.5.0 did not either.
