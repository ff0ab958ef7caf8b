# A subscriber fetches a straggler that the root has given up on

**Found by** the project's own test (K24), and then by the tester of the record, a model.

**How it showed.** A stream swapped two messages of a sender that had waited, if the first reached the root over 2 s late. The root then waited for none for 10 minutes.

**Cause.** [The root](a-straggler-at-the-root.md) cannot tell a late straggler from one that a member has made up.

**Wrong guess: that this needs a signed name.** A true straggler has been acknowledged, so any read finds it. One read thus settles the matter either way.

**Fix.** A subscriber that lacks a named straggler sweeps, and holds the live messages back meanwhile. Only a read that began after the name came counts. The root still waits first, which spares a crowd that read.

**Test.** `a_message_does_not_overtake_a_straggler_that_is_later_than_the_root_waits`, which was expected to fail.

**Cost.** A member that names false stragglers costs each subscribing node one small read for each such message, one at a time.

**What is left,** by reading. A sweep reads its keepers at different moments, so it can find the second message on one and the first on none. The origin names a straggler for 10 s.
