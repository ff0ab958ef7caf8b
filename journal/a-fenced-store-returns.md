# A fenced store returns to two fellows

**How it showed.** Store R was away for 20 s, and was fenced and excused. C and D died, and R came back to A and B. All three said that they were ready, and refused
every publish for an hour, since three fellows must save a return.

**No safe rule lets R write.** Suppose that it may. A, B and R acknowledge a message. Then A and B are restored from disks of just before R's return, R is cut off,
and C and D start. The four now hold exactly what they would after a power cut in which R never came back. There they must serve without R, which is what
an excuse is for. Here they would serve a page with a hole, and only two disks were lost.

**Fix.** R is not ready meanwhile, and its health check names C and D. Starting either ends the wait. So does giving either up: that is one of the two
lost disks, so two savers are enough. The test is `three_ready_keepers_take_publishes_though_one_of_them_was_fenced`.

## Words about others

Any listed store could say in a beat that another was in its last round, after which no fence could pass it. Rounds in beats are now taken only from a store that shares
a group with their subject, and which could refuse to fence it anyway. A source in a catch-up is still believed about rounds.

A fellow's word that a store was given up is still taken. It cannot be told from a true one, and `give-up` on one store must be enough.
