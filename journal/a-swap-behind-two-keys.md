# A sender's messages swapped behind two keys

**Found by** seed 25 of the trials with two tabs, once their excuse for any swap in a private room near a fault (`may_be_overtaken`) was taken out. That excuse was thought to have outlived [its bug](five-wrong-answers-in-rooms.md).

**How it showed.** A reader had a member's message below her next two.

**Cause.** After a leave, her node and the reader's each made the room's next key. She sent one message under hers, and the next under the reader's, which had won. A store had lost power, so the reader's stream of the log was late.
A node's first message under a key already waited for a read of the topics that the room had left, but the reader did not yet know of hers.

**Fix.** That message also waits for a read of the log, and so for the topic of any key that this brings. It is shown if the read fails, or takes over 2 s.

**Cost.** One read of the log for each sending node, in the minute after a private room has moved.

**Test.** The trials have no such excuse any more. The seed failed before the change and passes with it, but any change moves a seed's timing, and no scenario forces the case.
