# A join that runs out of time keeps what it has read

**Found by** the tester `guards`, a model (N58).

**How it showed.** A room whose log took over 8 s to read could never be joined through a new node.

**Cause.** The refused join left the room deserted, so the node dropped it.

**Fix.** The read goes on, and the room stays for five minutes.

**Tests.** `the_retry_of_a_join_goes_on_with_what_the_last_try_has_read`, and the script.

**Cost.** That log's memory for five minutes, which its caller's quota bounds.

**What a tester of this fix found.** Any failed call kept a room after its last member had left (`rejoin_after_failed_call_counts_history`). Only a room that nobody has been in is kept now.
