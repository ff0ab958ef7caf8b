# An IRC sender never learned that its refused message had appeared

**Found by** a tester of the clients.

**How it showed.** A message got `FAIL` in a partition, and was in history and on every other connection after the heal. Its sender's channel never showed it.

**Cause.** A connection hides its own messages from its live ones, since showing one would pass for three copies. It went on hiding one that had been refused.

**Fix.** It is still not echoed. A `NOTICE` says that others may see it, once the channel brings it.

**Test.** `a_sender_is_told_when_its_refused_message_appears`. `a_message_that_is_heard_but_not_acknowledged_gets_no_echo` now expects that line too, and `without_three_copies_there_is_a_refusal…` allows it. Both still forbid an echo.

**Cost.** None.
