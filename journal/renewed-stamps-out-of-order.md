# The TypeScript client swapped messages when it renewed their stamps

**Found by** a tester of the clients.

**How it showed.** A user was over quota for over ten minutes, or their node's clock was put right. Four publishes that had waited were all acknowledged, and history had 1, 3, 2, 4.

**Cause.** Only the message that was refused for its stamp got a new one. The second went again with its old stamp, beside the third with its first. The third was stored before the second was refused.

**Fix.** Before a retry, each waiting message behind one that has no stamp gives up its own, unless it may be stored. The Rust client already did so. The chat page saves stamps, so the one that was given up is not taken back from there.

**Test.** `web/test/outbox.test.ts`. **Cost.** None.
