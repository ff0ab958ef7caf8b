# The command line retries no sign-up on a node of 0.3.0

**Found by** a tester, a model, in the fix that made the command line retry.

**How it showed.** The first answer was lost. With a link of several uses the command made two users and succeeded. With one use it said that the link was used up, and not that its own try had done that.

**Cause.** That release ignores `Ledgerpost-Try`.

**Fix.** Before a retry the client sends a sign-up with no real code and a malformed header, since a guest cannot read the node's version. Unless the node refuses that as invalid, the command stops and says that the sign-up may have been stored.

**Test.** `sign_up_retry_doubles_on_old_node`, which failed before.

**Cost.** One more request before each retry.

**What is left.** The Python client retries its sign-up on any release (`sign_up_retry_doubles_on_old_node --python`, expected to fail).
