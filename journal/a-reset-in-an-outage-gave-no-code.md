# A reset in an outage gave no code

**Found by** a model tester. While the stores were out of reach, `user reset` ended her tokens, failed, and printed no code.

**Cause.** The node answers only once the network has the change, and its `503` has no room for the code.

**Fix.** As `user add` does, the command then asks again with `unstored`, and prints that link with a warning. The second reset ends the first one's link. A node with siblings still waits, since its word does not end the tokens on the others.

**Test.** `reset_in_an_outage_gives_no_code`.
