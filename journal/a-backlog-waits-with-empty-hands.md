# A backlog holds no memory while it waits for more

**Found by** the stress tester, a model (N68, `resumes_wait_for_their_own_memory`). With `max_in_flight` at 64 MiB, 60 resumes on one WebSocket never got an answer.

**Cause.** A shared read kept the leases of its earlier pages while it waited for one for its next. Together they held their user's whole share.

The fixer, a model, found a second circle. A session reads 64 backlogs at once. One whose feed had finished went to the back of the same queue, so the 64 behind it could wait for its memory while it waited for their turn. That lasted until the feed gave its messages up, 30 to 60 s later.

**Fix.** A feed reads on only while the tails' own pool has room for what it has, so it gives the user's lease back then. It keeps only that of its last page. Backlogs that a feed has read have a queue of their own, which needs no turn.

**Tests.** In `gateway/tests/api/bystanders.rs`: `backlogs_do_not_wait_for_the_memory_of_their_own_first_pages` and `backlogs_that_have_been_read_are_given_while_others_wait_for_their_memory`.

**What is left.** A last page counts against the feed's starter until all who waited have taken it. So a stalled reader with the same cursor can keep it there for up to 60 s.
