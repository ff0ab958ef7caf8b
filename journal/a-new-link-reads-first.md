# A new link reads the log first

**Found by** a model tester. A link that one sibling made just after another had closed all links never worked.

**Cause.** It took a series that had ended, unknown to its node.

**Fix.** The call first reads what the siblings have written.

**Test.** `link_after_a_siblings_closing_is_dead`.
