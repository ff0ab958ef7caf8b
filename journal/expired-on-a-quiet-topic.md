# A quiet topic's listener heard `expired` at each reconnect

**Found by** a tester of [the fixes to `expired`](expired-in-vain.md).

**How it showed.** A client resumed every few seconds with the last cursor that it was given. After a retention with no message, each resume said `expired`.

**Cause.** A resumed stream began by giving the client's own cursor back, and gave no other until a message came.

**Fix.** If the backlog's first page is complete and empty, that first cursor notes that its reader lacks nothing now. One that has expired is given back unchanged, since the notice comes after it and could be lost.

**Test.** `a_listener_that_keeps_resuming_on_a_quiet_topic_never_hears_expired`.

**Cost.** None.

## A stream that stays open

One that was open and quiet for a whole retention still heard it when it resumed, and so did the Rust client, which ignored the first cursor of a resumed stream. The TypeScript client took it.

**Fix.** A stream checks history at least every 20 minutes already. A whole check after 20 quiet minutes now gives the user its cursor, as another `subscribed`. Under a short retention both times shrink with it.
Server-sent events get an `id:` alone, as at their start. A WebSocket must ask with `?cursors=true`, since older clients take it for an error.

**Tests.** `a_listener_whose_stream_was_open_and_quiet_for_a_retention_never_hears_expired`, `a_quiet_streams_new_cursor_goes_to_each_client_that_can_take_it`.

**Cost.** One small frame to each quiet subscriber every 20 to 40 minutes. Its cursor is up to that old when its stream ends. Under a retention of less than 80 minutes, streams check more often.

**Told once.** A tester of this fix found that a listener which had rightly heard `expired` heard it at each resume. An empty page that says so is now followed by a new cursor (`a_reader_that_was_away_for_over_a_retention_hears_expired_once`).

A stream at first learnt the retention only at its first check, which could be too late for its first cursor. That was [mended later](expired-in-vain.md).

## After a short cut, or a shorter retention

**Found by** a tester of these fixes. A check that fell into an outage was skipped, and the next was up to 20 minutes away. And a node hastened its streams only when it first learned the retention.

**Fix.** Every check sets the next within the retention, and all are hastened when that has halved. **Tests.** Those in `expiry/quiet.rs`. It costs nothing.
