# Siblings repeat each other's farewells

**Found by** a model tester. A sibling was off for a retention, and was restored from before its `sibling add`. It was told to run `user confirm`, and was then healthy and knew no user.

**Cause.** Only the node itself [repeated its farewell](handovers-stay-in-the-network.md).

**Fix.** Each sibling keeps the name of its own topics in the log, and all repeat the farewells of all that are listed. That is three small publishes for each pair, at each start and each week.

**Test.** `sibling_that_was_off_is_told_to_confirm`.
