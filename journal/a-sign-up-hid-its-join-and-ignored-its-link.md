# `room sign-up` hid a failed join, and ignored its link's node

**Found by** a model tester. It printed only a token though the room had refused, and sent a whole link's code to the local node.

**Cause.** The node dropped the join's error, and the command kept only what follows `signup=`.

**Fix.** The answer has a `warning`, which the command prints. A link's node comes before the environment and any config that is found. A reset's whole link works too.

**Test.** `sign_up_hides_a_failed_join`, `sign_up_ignores_its_links_node`.
