# One late retry ended every stream of a topic

**Found by** reading the code.

**How it showed.** A message that came five minutes after later ones from the same node ended each stream as `unavailable`. Any user could bring that about, since a retry keeps its stamp for ten minutes.

**Cause.** A stream remembered what it had given for two to four minutes, and cannot tell an older message from a repeat.

**Fix.** It remembers for eleven minutes. All but the last two are kept as prints of 8 bytes, where a key took 32.

**Rejected: asking the keepers whether the message is new.** A retry arrives anew, and may go to other keepers or another chapter than the try that a stream gave.

**Tests.** `one_late_publish_ends_no_stream`. `however_late_a_message_comes_one_stream_neither_repeats_nor_misses_it` expected the ending after 400 s, and now does after 1,000 s.

**Cost.** By count, a stream keeps about a third more than before, and up to five times as much if every message has another origin. The gateway's charge for a resumed one is unchanged.

**What is left.** A modified node can hold a message back for longer (`one_publish_that_a_modified_node_has_held_back_ends_no_stream`), and a topic of over 400 messages a second is remembered for less. Only a memory of a whole day would be exact.
A tester of the clients' fixes reached the same with stock programs. A stop does not age a node's keys, since it looks like a step of the clock, so a retry after 14 minutes was sent with its old stamp.
