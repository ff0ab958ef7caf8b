# Nothing passes a closed room for good

**Found by** a model, as what [owed posts](owed-posts.md) had left.

**How it showed.** A mention during a removal never notified, though the removal was undone. One who left a direct room and came back never got the last message before the leave.

**Cause.** A subscription's cursor passed a closed room without a note. That of `updates` made one only for rooms on the account's list.

**Fix.** A subscription notes where it began to pass each room, and serves that stretch once the room opens. `updates` notes every room that the account has had.
Subscriptions do not use the owed numbers, since a device that lags would make them notify twice.

**Tests.** `webhook_skips_undone_removal`, and `what_came_just_before_a_leave_is_owed…`.

**Cost.** One number for each such room in a subscription's row. One who stays away gets nothing more of the room, by `updates` or by pages.
