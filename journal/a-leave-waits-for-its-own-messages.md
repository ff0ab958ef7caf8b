# A leave waits for its own messages

**Found by** [the model of rooms](a-model-of-rooms.md), seed 674. "Bye", sent just before leaving a private room, was acknowledged and shown to nobody. It took no fault.

**Cause.** A resignation lists the messages that stay. Sends take no turn at the log, so the list was made while one was on its way.

**Fix.** A leave, or a change of one's own role, waits for the account's earlier sends through that node, and later sends wait for it. That wait is the cost. A send through another node can still cross it.

**Test.** `joining::a_message_that_is_sent_just_before_a_leave_stays_and_one_just_after_is_refused`.
