# A long log takes only its room's turns

**Found by** a model, from reading, as K95: a moderator or a link's holder floods a room's log, and each batch judges the whole room on the one thread of all rooms.
In the driver's test world, on a debug build and a busy machine, one more record cost 0.35 s after 100,000 deletions, and 1.2 s after as many grants besides.

**Cause.** The roster is a function of all records, and was computed anew for any change. Every input to a room also scanned its unconfirmed records.

**Fix, in part.** A room gets only [its share](users-and-rooms-take-turns.md) of the thread, and takes in more of its log a turn the longer its turns are.
A deletion, the commonest record, is judged alone, since no other verdict rests on it. For one run of all the crate's tests, an assertion compared that with the whole judgement after each input, and they agreed. The scan is gone.

A grant is judged alone too, if its holder has signed nothing that a verdict could rest on and nobody has tried to remove them. That is every newcomer. Keys never concerned the roster, and no longer start a judgement.
Ten grants after a thousand now judge 10 records. A debug build compares the result with the whole judgement, in logs of up to 100 records. A private room still scans its records for keys.

A large expiry is done in parts, in its room's turns. The driver forgets deletions at the same stroke as their messages, so a review in between would show deleted text again. Hence an unfinished expiry is on disk, keeps its room busy, and goes before all reviews.

**What is left.** Any other change still judges the whole log in one turn, which others wait for. A limit on records would make releases disagree, or let a link's holder end a room for good.
Judging elsewhere needs records to be saved before their reviews, which a restart does not allow for.

**Tests.** `a_deletion_costs_the_same_however_long_the_log`, `a_grant_costs_the_same_…` and `a_large_expiry_…`. `an_unban_costs_the_same_…` is expected to fail.
