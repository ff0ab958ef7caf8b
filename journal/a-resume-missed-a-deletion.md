# A resume missed a deletion (N52)

**Found by** a tester, a model. A client had spam from one sibling, resumed on the other, and was never told that it was deleted.

**Cause.** The second sibling read the deletion before the message. A post that comes hidden got a number only if an earlier run of the same node might have shown it.

**Fix.** With siblings it gets one, and so do a hidden edit or reaction, and a reaction that takes back one which has yet to come.
A post that may only have overtaken its author's entrance gets none, or clients would hear of deletions that never were. It gets one from the first review that leaves it hidden.

**Wrong guess.** I first knew an author by having had a grant. The simulator's test passed, since its room was private, and real nodes named 8 to 12 of 12 deletions: members of a public room have no grant.

**Tests.** `a_resume_tells_of_posts_that_have_come_hidden`, now in both kinds of room, and the case `resume_on_a_sibling_misses_deletion`.

**Cost.** Among siblings, `deleted` names more messages that a client never had.
