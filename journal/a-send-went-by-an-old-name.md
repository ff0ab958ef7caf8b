# A send went by a channel's old name (N79)

**Found by** a tester, a model.

**How it showed.** After a restart, a send to `news` landed in `archive`, which had had that name. After a pause, so did `set_channel` and a new hook, and a sender who had been approved 10 s before got `403`.

**Cause.** Names and rules were looked up in records of any age.

**Fix.** [A call is judged in a current room](a-call-is-judged-in-a-current-room.md).

**Tests.** `behind.rs` in `rooms-sim`, `stale_channel_name_changes_another`, `approved_member_is_refused_after_a_pause`.

**Cost.** See that entry.
