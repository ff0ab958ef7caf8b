# `AFTER` skipped what came before a retry of the named message

**Found by** a tester of the clients.

**How it showed.** A reader saw a message and left. An earlier one was then stored, and the first was retried, since its receipt had been lost. `AFTER` the first gave nothing.

**Cause.** A retry gives a message a new arrival, and keepers named its last. The reader was taken to have seen it then.

**Fix.** They name its first. A keeper that only the retry reached goes by the others' time. Every part that could hold the message is asked, since the retry may lie in another.

**Test.** `what_came_late_before_a_retry_of_the_named_message_is_given`.

**Cost.** A reader that saw it only at its retry gets repeats. Keepers of earlier releases still name the last arrival.
