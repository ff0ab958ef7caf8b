# An `undo` takes all back, or is refused

**Found by** a tester, a model (`undo_loses_leavers_messages`, `undo_succeeds_and_undoes_nothing`, `undo_leaves_room_open`).

**How it showed.** Purged messages stayed gone if their author had left since. An `undo` of a former equal got `200` and undid nothing. A rogue's `open` stayed if the founder had first put the name right.

**Cause.** A leave or a removal listed only the messages that were shown just then. The check of rank looked at today's grant. Each description repeats all fields.

**Fix.** The list has every message that does not defy a ban. The check takes the rank under which each change was made. The `undo` works out which fields the standing descriptions really changed, and publishes that first.

**Tests.** Three in `overruled.rs`, from `an_undone_purge…` on, which failed before.

**Cost.** Longer lists after a purge, and at most one more record in an `undo`.

**What a tester of this fix found.** Nobody could undo a founder who had stepped down (`undo_refused_for_former_owner`), so one lower rank is now enough. An `undo` opened a room that two had closed (`undo_drops_others_settings`), so it never opens one. A second `undo` brought settings back (`second_undo_revives_settings`), so void descriptions count as what a later one repeats, and versions go by the time.
