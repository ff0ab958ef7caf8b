# A slow clock notified of a talk that had been read

**Found by** a tester, a model. On a node 30 s slow, Bob left a direct room and opened it again. His webhook got its last message a second time.

**Cause.** Until a room has been read, the node's clock stands for the end of its history. Other rooms also have the read mark of their join, and direct ones do not.

**Fix.** That floor is at least where the room ended when the node dropped it, which the timeline already keeps.

**Cost.** None.

**Tests.** `slow_clock_notifies_of_read_talk`.

**Not chosen.** Raising the floor to the history's end once that is read would lose the notification of a message that comes meanwhile.
