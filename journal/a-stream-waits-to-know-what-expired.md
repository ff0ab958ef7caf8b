# A stream that cannot tell whether anything expired waits

**Found by** the project's own test (K21).

**How it showed.** While two keepers were down, a stream from a cursor older than the retention said `expired`, though its reader had missed nothing.

**Cause.** Three keepers' notes cannot clear a cursor, since one may lie. So the page warned without asking for them.

**Fix.** It asks. If a note shows a loss, it warns as before. If none does, it is refused: a stream says that it is held up, and a resume or a page over chapters gets a `503`.

**Rejected on paper: going on, and judging when they return.** A returning keeper's reports can join up with the stream's marks, and then no page would ever judge.

**Tests.** `a_stream_from_an_old_cursor_is_cleared_while_two_keepers_are_down`, which was expected to fail, and `a_stream_that_cannot_tell_whether_anything_has_expired…`.

**Cost.** Such a cursor gets nothing until a fourth keeper answers. A resume [now waits too](a-resume-waits-like-a-stream.md).

## The cursor from just after a burst stays open (K19)

Take two runs. In one, a cursor has read a whole burst. In the other, one message of it reached the keepers that were read only just after their marks. All expires, and each disk is replaced in turn.
The new keepers hold one merged note: the highest key, and the latest arrivals by other disks' clocks. The keeper that was not read can have the same late arrival in both runs, so the notes are alike, and so are the cursors.
Only one reader is owed the warning. To tell them apart a note must keep each former keeper's own last arrival, or the ids of its last 13 s. That is a new format, and was not built.
