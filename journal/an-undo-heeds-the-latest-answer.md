# An `undo` goes by each person's latest answer

**Found by** a tester, a model, in an earlier fix.

**How it showed.** It left out one who had left and come back, and asked again one who had declined. A `leave` also brought a withdrawn invitation back.

**Cause.** An old waiver counted after a return. A former member's stale presence counted as reading the log, so no withdrawal was sent. And the author of an `undo` cannot know who has declined.

**Fix.** A waiver counts only until a return, and a presence only if it follows every removal. A renewed invitation is marked in its salt, and the inbox drops one whose first was answered.

**Tests.** `old_leave_defeats_undo`, `undo_repeats_declined_invitation`, `leave_revives_withdrawn_invitation`, and two in `tests/rooms/inbox.rs`.

**Cost.** One bit of an invitation's salt.
