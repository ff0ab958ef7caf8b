# A new stream gave messages from just before it began

**Found by** a tester of the clients, with two of five stores restarted in the first minute of the stream. It is not mended.

**Cause,** by reading. A sweep reads a keeper without a mark from 13 s before the other marks. A stream drops only what it has given, or what two keepers say that it has passed.

**Rejected on paper: dropping what the stream's first reports list.** One of those may be a publish that failed, and is acknowledged on a retry after the stream began. A page does not show the stream that it has arrived anew,
so it would be skipped. Nothing was built.

**Test.** `a_new_stream_gives_no_earlier_message_after_two_stores_restart`, expected to fail.
