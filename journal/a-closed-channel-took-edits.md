# A closed channel took edits (N81)

**Found by** a tester, a model.

**How it showed.** A member rewrote his message in a closed channel, and mentioned the moderator with it.

**Cause.** An edit has no channel of its own, and `check_edit` asked only whether its message's was for announcements.

**Fix.** A closed channel refuses edits and new reactions, from moderators too, as it does their messages. Deleting and taking a reaction back still work.

**Tests.** `closed_channel_takes_edits`, `a_closed_channel_takes_no_edit_and_no_new_reaction`.

**Cost.** None. Readers cannot fold such an edit from a modified node, as for announcements.
