# One stream gives a message once, or ends

**Problem.** On saturated machines one stream gave 517 messages twice, 26 to 36 s apart. A relay had held a hedged request
for half a minute, and a publish of a message that a keeper has held for over 5 s is a new arrival (see `cursors.md`). The
first fix lengthened a stream's memory from 25 s to 2 minutes. That only moved the limit: a client may retry a key for 10
minutes, and a simulated late retry still repeated.

A stream cannot just drop what is older than its memory, either. A message from a slow clock looks the same, and must be given.
These options were weighed on paper.

| option | trouble |
|---|---|
| remember all that keepers would still accept | a day of a topic at 2,000/s is 170 million keys |
| a Bloom filter of what is forgotten | it fills, and then every old key is in doubt |
| ask the keepers for the message's first arrival | says nothing when the one that fed it is down or has lost its disk, which is when repeats happen |
| one floor, the highest key forgotten; end the stream below it | sound, but one user with a slow clock would end a busy topic's streams with every message |
| **a floor for each origin** | an origin's stamps rise however wrong its clock is, so only a message that is late among its own is in doubt |

**Choice.** Two generations of keys, each up to 2 minutes or 262,144 messages. Forgetting one raises its origins' floors. With over
4,096 origins the lowest floors merge into a common one, which is safe. So forgetting can cost a stream its life, never a wrong
answer. A live message in doubt first makes the subscriber read from its cursor, so a relay that replays an old message cannot end a
stream. The gateway uses the same memory for a resumed stream's backlog.

**Checked.** Messages that come 30, 150 and 400 s late, as repeats and as first copies, are given once; only those at 400 s end the stream.
A clock that is an hour slow ends none. The fault trials used to count repeats within a stream, and now fail on them.

**What is left.** Whoever knows a topic's name can claim any origin, and so end its streams every few minutes. Clients resume
by themselves. An IRC client has no cursor, so the gateway resumes for it, with the same kind of memory: one for each topic, since one for each
user would cost up to 14 MB a head on a busy channel. There a message in doubt is shown. Real processes on one starved core did not show the repeat before the
fix either: they lagged by 72 s, but held no request for long enough.

## Why a message beyond the archive must end a stream

Take two runs. In one, a failed publish leaves one copy, the stream gives it, and that keeper loses its disk. In the other it leaves none. In both, a retry is acknowledged once the archive has dropped that time.
Every keeper is then alike in both runs, and the stream must give the message in only one. So only its own memory can tell, and that takes at least a bit for each message that it has ever given.

Asking the keepers therefore cannot close this, and no memory of a fixed size can. A stream that ends loses nothing, since its client resumes from its cursor. `a_message_that_is_later_than_the_archive…` stays as expected to fail.
**Tried:** giving such a message. That test then passes, and four others in `given.rs` fail, three of them since a message is given twice.
