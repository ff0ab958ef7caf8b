# A resume that cannot tell whether anything expired waits too

**Found by** a fault trial (seed 27010453).

**How it showed.** Two stores were destroyed, and a resume got `503` though three keepers of its topic were sound.

**Cause.** Both dead stores kept that topic, and the cursor had been unconfirmed for longer than the trial's retention of 41 s. [Three keepers cannot clear such a cursor](a-stream-waits-to-know-what-expired.md), so its page is refused.
A subscription then waits and says so. But a resume reads its backlog page by page, and ended with the first refusal. The guarantees say that a stream waits.

**Fix.** On that refusal a resume leaves its backlog, as one that is outrun does. It is answered, says that it is interrupted, and reads on unasked once a fourth keeper answers. Its last page is marked incomplete, so the gateway shares it with nobody. Streams over chapters do the same, whether they resume or subscribe from a cursor.

**Tests.** `a_resume_that_cannot_tell_whether_anything_has_expired_is_held_up_too`, and `no_stream_is_refused_in_seed_27010453` for chapters.

**Cost.** The rest of such a backlog comes as fast as it is read, and not at the client's pace. A slow client can then be ended for unread messages, and resumes.

**Wrong guesses.** That a recent change had caused it, since the seed had passed shortly before. The refusal is older than that pass. And that the topic's keepers were all sound.
The first fix missed a plain subscription over chapters, which is answered only after its first page. The same seed showed that, once another change had shifted its timing.

**Later.** The same seed showed a partial page over chapters that was refused for this, though the API promises an answer. It now warns that messages may have expired, as a page without chapters does.
