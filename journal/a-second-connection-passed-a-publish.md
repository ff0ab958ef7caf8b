# A user's second connection passed a publish that waited

**Found by** model testers (`second_connection_passes_waiting_publish`, and an outside record).

**How it showed.** With no fault, a stream gave 1, 3, 2 when 3 came on another connection. And it gave 1, 2, 4, 3 when a client had retried 2 while that still waited in the node, and a packet was lost.

**Cause.** Publishes waited in a queue for each connection, and got their place in the user's order only as they left. So 3 named 1. In the second case the first try of 2 left after its retry and after 3, and then stood for both.

**Fix.** A publish takes its place in [the user's line](one-line-for-each-sender.md) as it comes, and a try that meets another shares that one's place.

**Tests.** The case, and `tries_that_meet_share_one_place_and_one_answer` for the second. Two scripts for the second, of 240 and 300 tries at 10% loss, did not show it on 0.5.0. So only that unit test shows it.
