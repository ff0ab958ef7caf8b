# No call is dropped without an answer

**Found by** the outside check of 4ed7657.

**How it showed.** A user who hung up while a stream was catching up on a topic with chapters got no more pages until the node restarted.

**Cause.** Ending such a stream dropped the page that was being read, and nothing answered its `More`. The gateway held the user's turn until that answer.

**Fix.** A stream that ends answers the page that it owes. For the kind, `calls.rs` lists every publish, page and subscription that is unanswered, and refuses one after 19 ticks.
It counts ticks and not time, so after a pause the parts answer first. The simulator panics if it ever acts.

Reading the code for that found two more calls that could take twice their time: a subscription that was handed over to the chapters, and a wide page. Each got a new deadline halfway, and now keeps its first.

**Tests.** `a_page_of_a_backlog_is_answered_though_its_stream_has_ended`, and those in `calls.rs`.

**Cost.** One entry in a map for each open call.
