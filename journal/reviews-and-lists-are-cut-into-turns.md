# Reviews and lists are cut into turns

**Found by** a model, while looking for N62's mistake in other calls. In a room of 100,000 messages, its owner's `describe` of `open`, or a refused `set_role`, held a bystander's send for 1 s, each time.

**Cause.** A review or a list went through all posts of its scope at once.

**Fix.** Both go by 128 posts. What is left of a review is in the table `reviews`, so a restart goes on with it. Until it ends, the room takes in nothing, and calls that would show it wait.
So nobody sees half of a purge, and reviews cannot pile up. Quotes, notifications and searches that were under way ask the driver.

The bystander now waits 0.1 s, and 0.3 s during a purge (one run each, debug build, busy machine).

**What is left.** Placing a backlog after a restart, and dropping a room's messages, are still one turn each.

**Tests.** `a_long_review_is_done_in_parts_and_a_restart_loses_none`. `nobody_sees_half_of_a_purge_that_takes_many_turns` guards the waiting.
