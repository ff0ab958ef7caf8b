# Readers that asked again without end

**First found by** the outside check of 4ed7657.

**Records before a chapter's range.** Any member can write in a chapter. With 60 records dated before its range, each forward page read 50 of them and said `more`. The cursor then dropped its place there, since
the chapter had not begun, and the newest messages never came. A chapter is now read from the start of its range (`records_from_before_a_chapters_range_hold_up_no_cursor`).

**Hundreds of empty chapters around a page's start.** Only a read of its whole range strikes a chapter, so these stayed. Backwards they passed the limit on a page's parts, and forwards each 64 passed for progress, though no cursor
noted them. They are now no parts of the page (`empty_chapters_hold_up_no_page_that_begins_in_their_midst`).

**Four loops had no bound.** The two that read a topic's contents now stop at a deadline. A stream counts the pages that bring no new message and reach no further key (`headway.rs`). After eight it says that it is
interrupted, and reads one page a tick. It does not end, since the cause may pass. A backlog that the user paces cannot pause, so it goes on unasked from there.

Only the count has a test of its own.
