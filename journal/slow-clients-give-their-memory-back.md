# Slow clients give their memory back

**Found by** the stress tester, a model (N66, `slow_readers_refuse_everyone`). Fourteen users read one large answer each at 16 KB a second. Every publish and page of everybody else was refused, the admin's too.

**Cause.** A user may take while holding less than is free. That leaves room only in the limit: each of a row of users halves what is left, and nobody ever gave any back. A page also reserved half of what it then took, so the last one overdrew the pool.

**Fix.**

- A page reserves twice its bytes, and is short once half of the pool is used. One that finds no memory waits for its user's other pages, which mostly need less than they reserved.
- What is asked for counts in the test, and the last eighth of a pool goes only to users who hold little.
- Once less than a quarter is free, the node closes the stalled connections of the user who holds most. A connection is stalled while a write waits, or a long body or message is still coming. Nothing is closed while those users together hold less than is free, since the shortage is then not theirs.

The same rule covers the memory of backlogs and of buffers, which stalled resumes and unfinished WebSocket messages could fill in the same way.

| option | trouble |
|---|---|
| a reserve alone | *reasoned*: about a hundred users with a short page each fill that too |
| a least rate of reading | *reasoned*: it cuts off slow lines while memory is plentiful |
| closing only the connection that holds the lease | *reasoned*: shared reads belong to no connection |

**Tests.** In `gateway/tests/api/bystanders.rs`: `slow_readers_get_nobody_else_refused`, `readers_who_stall_in_their_backlogs_keep_nobody_from_resuming` and `messages_that_are_never_finished_keep_out_no_other`. In `limits.rs`: `twenty_greedy_users_leave_room_for_a_modest_one`.

**Cost.** Under a shortage a slow reader's answer is cut off with no reason given, since nothing more can be written to it. A user with many large pages under way gets short ones after half as many.
