# A search knows when its node is behind

**Found by** a tester, a model (`overrun_search_says_complete`).

**How it showed.** After a pause, a search said `complete` and lacked a message for several seconds.

**Cause.** [Turns](users-and-rooms-take-turns.md) added three places where a message can wait: the room's queue, the pages that follow a stream which was cut, and the messages without a position. `complete` looked at none.

**Fix.** One check, made as the search starts, covers them and the index. Only mail from before the search counts, so a busy room's searches are still complete.

**Tests.** The script, and `a_room_is_not_followed_until_pages_have_brought…`.

**Cost.** A search of a room that is behind waits about a second before it says so.
