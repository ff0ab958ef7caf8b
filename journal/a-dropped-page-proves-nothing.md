# A page that is dropped proves nothing

**Found by** a model tester: `discarded_page_counts_as_caught_up` (N30).

**How it showed.** A stream gave a sender's second message without her first.

**Cause.** A check drops its page if one message in it may have been given and forgotten, so as not to end a sound stream. It still told those who waited that it had caught up, and the held message went.

**Fix.** A check that somebody waits for takes its page. If that has such a message, the stream ends, and its users resume in order. Refusing the waiter instead would have held the sender up for as long as the feed stayed cut off.

The same kind: a check that was given up, after two failures or such a page, forgot the tip that it was for. It now reads for that again, after the usual pause.

**Tests.** `streams/tests/gaps.rs`. Every debug build now asserts that a stream which knows of a gap is reading, in line, or waits for a timer or a channel (`are_tended`), and that one which holds a message has a read under way or due.

**Cost.** A newcomer's read can end a stream that has forgotten messages which history still lists. That takes over 262,144 of them within the seconds that a read looks back.
