# Only rooms that a file has inherited are numbered in its past (N24)

**Found by** the tester *chat*, a model. A request for direct messages waited while `rooms.db` was lost. Once accepted, its message was in no answer of `updates`.

**Cause.** All history from before the file was numbered below the file's cursors, on the reasoning that only a lost file's client could lack it. That is untrue of a room that is joined later.

**Fix.** A new file notes the rooms that its accounts then have. Any other room's news gets fresh numbers.

**Test.** `what_a_room_that_is_newer_than_the_file_brings…`, and the case `updates_skip_a_requests_messages`.

**Cost.** If both files are lost or old at once, a fresh cursor can get a restored room's earlier messages.
