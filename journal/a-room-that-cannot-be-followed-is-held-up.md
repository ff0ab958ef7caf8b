# A room that cannot be followed is held up

**Found by** `a_send_that_is_retried_after_a_failure_and_a_crash…`, which under load never saw `held_up`.

**How it showed.** A node that was cut off just after a join, or at its start, said that nothing held the room up. The chat page and IRC gave no warning.

**Cause.** Only a running stream told of an interruption. A first read that failed, or a stream that was refused, was tried again in silence.

**Fix.** A feed keeps that refusal until it has been read or followed, and `held_up` gives it.

**Test.** `a_room_is_held_up_though_its_node_was_cut_off_before_it_could_follow_it`. The test that found it is unchanged.
