# A read mark names the number at which it was made (N37)

**Found by** the tester *record*, a model. On an old copy of the data folder, 60 messages that had been read were unread.

**Cause.** A mark named its timeline by the file's birth, which a copy shares. So it passed as the file's own, and all that was read again was placed above it.

**Fix.** The same field holds a fresh number of the timeline. A copy from before never gave that out, just as with a cursor, so the mark is located anew by its messages. The format is unchanged, and a birth is a number too.

**Test.** `what_was_read_stays_read_on_an_old_data_folder`, and the case `old_folder_unread`.

**Cost.** One lookup for each mark at a start.
