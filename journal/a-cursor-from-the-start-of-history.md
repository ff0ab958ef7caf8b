# A cursor from the start of history was not told of expiry

**Found by** a tester of the cursors' fixes.

**How it showed.** A reader paged back to the start, and got a partial page or an empty one. What followed then expired, and that page's `newer` cursor skipped it without `expired`.

**Cause.** Both cursors stood at the lowest key, or went back to it before they were judged. That key means a reader who has had nothing, and is owed nothing that has gone.

**Fix.** A cursor is judged before it goes back too. That of an empty page stands where the page was asked from.

**Test.** `a_cursor_from_the_start_of_history_is_told…`. No cost is known.

**What is left.** An empty page that is partial, or over chapters, still gives the lowest key. Neither has a test.
