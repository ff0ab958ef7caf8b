# A fenced store returns to two fellows

**Found by** the outside check of 4ed7657, and the words about others by reading the code.

**How it showed.** Store R was away for 20 s, and was fenced and excused. C and D died, and R came back to A and B. All three said that they were ready, and refused
every publish for an hour, since three fellows must save a return.

**No safe rule lets R write.** Suppose that it may. A, B and R acknowledge a message. Then A and B are restored from disks of just before R's return, R is cut off,
and C and D start. The four now hold exactly what they would after a power cut in which R never came back. There they must serve without R, which is what
an excuse is for. Here they would serve a page with a hole, and only two disks were lost.

**Fix.** R is not ready meanwhile, and its health check names C and D. Starting either ends the wait. So does giving either up: that is one of the two
lost disks, so two savers are enough.

Users still heard "retry shortly", though no retry helps. R now refuses writes with a cause of its own, which names both remedies. So does a keeper whose catch-up waits only for stores that are gone.

**Tests.** `a_fenced_keeper_that_returns_to_two_says_for_whom_it_waits`. The outage itself stays, and `three_ready_keepers_take_publishes_though_one_of_them_was_fenced` is expected to fail.

## Words about others

Any listed store could say in a beat that another was in its last round, after which no fence could pass it. Rounds in beats are now taken only from a store that shares
a group with their subject, and which could refuse to fence it anyway.

A fellow could still do it, or a source in a catch-up, and the harm outlasted the liar until its victim restarted. A store now signs each round that it enters. Nobody believes a round
without that, nor a fence beyond the next round. The tests are `a_fellow_cannot_keep_a_keeper_from_being_fenced` and `nobody_can_make_up_a_round…`.

**Cost.** 64 bytes wherever a store that has been fenced in this life is named. Rounds that an earlier release saved are kept, but others do not take them over.
Capping a round's step was only reasoned about: a liar could then lift the fellows' count beyond what its victim may follow.

The word that a store was given up has [a note of its own](one-word-gives-up-one.md).
