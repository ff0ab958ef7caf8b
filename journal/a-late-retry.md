# One late retry ended every stream of a topic

**Found by** reading the code.

**How it showed.** A message that came five minutes after later ones from the same node ended each stream as `unavailable`. Any user could bring that about, since a retry keeps its stamp for ten minutes.

**Cause.** A stream remembered what it had given for two to four minutes, and cannot tell an older message from a repeat.

**Fix.** It remembers for eleven minutes. All but the last two are kept as prints of 8 bytes, where a key took 32.

**Rejected: asking the keepers whether the message is new.** A retry arrives anew, and may go to other keepers or another chapter than the try that a stream gave.

**Tests.** `one_late_publish_ends_no_stream`. `however_late_a_message_comes_one_stream_neither_repeats_nor_misses_it` expected the ending after 400 s, and now does after 1,000 s.

**Cost.** By count, a stream keeps about a third more than before, and up to five times as much if every message has another origin. The gateway's charge for a resumed one is unchanged.

## Later than a retry

**Found by** reading the code, and with stock programs by a tester of the clients' fixes: a stop does not age a node's keys, so a retry after 14 minutes was sent with its old stamp.

**Fix.** What is older than eleven minutes is no longer forgotten by time. Its prints go to an archive, and a node's streams share 32 MiB of those, and its streams over chapters as much again (`streams/archive.rs`).
A message under its origin's floor is new if the archive lacks it and has dropped nothing so high.

**Tests.** `one_publish_that_a_modified_node_has_held_back_ends_no_stream`, `an_archive_tells_a_late_message_from_a_repeat…`. `however_late_a_message_comes…` expected an ending after 1,000 s, and now none.

**Cost.** A node that has delivered millions of messages holds up to 64 MiB more.

**What is left.** A message that is later than its stream's archive reaches still ends it: 35 minutes for a lone stream of 2,000 messages a second, and eleven among 100,000 busy ones.
No bounded memory can do without that. Keepers take a message for a day, and whether each of a day's messages was given is a bit that the stream cannot get from them.
