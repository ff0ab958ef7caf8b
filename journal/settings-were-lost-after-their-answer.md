# Settings were lost after their answer (N13, N14, N15)

**Found by** a tester, a model.

**How it showed.** An acknowledged `ignore`, level or name was lost if its sibling died within a second, or if the node was stopped and restored. Past the quota for publishing it never reached the sibling, which then notified of the ignored person.

**Cause.** The calls were answered from the node's own disk. The backup left at the next tick, and its refusal was told to nobody.

**Fix.** [A setting waits for the backup](a-setting-waits-for-the-backup.md).

**Tests.** `acknowledged_settings_die_with_a_sibling`, `spent_quota_keeps_settings_from_siblings`, `a_restore_loses_no_setting_that_was_acknowledged_just_before_the_node_died`, and `settings.rs` in `rooms-sim`.

**Cost.** See that entry.
