# A cursor from the start of history was not told of expiry

**Found by** a tester of the cursors' fixes.

**How it showed.** A reader paged back to the start, and got a partial page or an empty one. What followed then expired, and that page's `newer` cursor skipped it without `expired`.

**Cause.** Both cursors stood at the lowest key, or went back to it before they were judged. That key means a reader who has had nothing, and is owed nothing that has gone.

**Fix.** A cursor is judged before it goes back too. That of an empty page stands where the page was asked from.

**Test.** `a_cursor_from_the_start_of_history_is_told…`. No cost is known.

## Partial pages, and pages over chapters

**Found by** a tester of that fix, on real nodes. Their empty pages still gave the lowest key. They now share the rule (`Cursor::past_nothing`).

**Wrong guess: that pages were told and streams were not.** The tester read a page first. That found the chapters empty, so it said `expired` and its node forgot them. Any second reader was told nothing.

**Found by reading:** a partial page that reached the start noted only the lowest key to go back to. If further partial pages moved its reader on, what they had lacked expired in silence.
The cursor now keeps the page's own oldest key, to be judged by, and a flag for going back to the start.

**Tests.** Those in `expiry/start.rs`.

**Cost.** A cursor with a key to go back to is a byte longer. One from a partial page can say `expired` in vain at the start of history, as it could elsewhere.
