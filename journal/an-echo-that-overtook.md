# An IRC echo overtook messages, and its sender then skipped them

**Found by** a tester of the clients, with no fault.

**How it showed.** A user said goodbye, quit, came back and asked for `CHATHISTORY AFTER` the last message that she had seen, which was her own. In 11 to 15 of 20 visits, one or two of another's messages were shown neither live nor then.

**Cause.** `AFTER` takes it that the reader has had all that was stored before the named message. The echo came with the receipt, ahead of messages that were still on the stream.

**Fix.** The echo also waits until the channel has brought the message back. Counting some seconds before the named message as late was weighed: every page of `AFTER` would repeat messages, and a longer lag would still leave a hole.

**Tests.** `an_echo_overtakes_no_message_that_was_stored_before_it` and `an_echo_that_cannot_wait…`.

**Cost.** In a joined channel an echo takes as long as a delivery, and other commands wait for it.

**What is left.** A command is answered in 10 s, so the echo cannot wait for a channel that is held up. The client is told so first, and must then name an earlier message.
