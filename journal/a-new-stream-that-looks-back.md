# A new stream gave messages from just before it began

**Found by** a tester of the clients, with two of five stores restarted in the first minute of the stream.

**Cause.** A sweep reads a keeper without a mark from 13 s before the other marks. A stream starts with a mark for every keeper, but a page's cursor has marks only for those that it read.

**Rejected on paper: dropping what the stream's first reports list.** One of those may be a publish that failed, and is acknowledged on a retry after the stream began. A page does not show the stream that it has arrived anew,
so it would be skipped.

**Fix.** A stream from now keeps its first marks, and puts back those that a page lacks, until it has covered 13 s more. A retry arrives anew, after the mark, and is still read.

**Wrong guess: that only a fifth mark could be missing.** While two stores were down the stream read three, and lost two marks.

**Test.** `a_new_stream_gives_no_earlier_message_after_two_stores_restart`.

**What is left.** A keeper that was no witness when the stream began has no first mark, and all are dropped if one of those keepers leaves the group. A read can then still look back.
