# A revoked page kept its conversations on the screen

**Found by** a model tester. After a revocation or a reset, the messages and the composer stayed until a reload.

**Cause.** The page cleared its storage and went on drawing, so as to show each unsent message's verdict.

**Fix.** It ends as at a sign-out, and the form for a token gives the reason. The vault's copy in memory of a closed account's messages is deleted.

**Test.** `reset.test.ts`, `rooms.test.ts` and `unsent.test.ts`. Two tests of verdicts used a revocation as their lasting refusal, and now block the topic.

**Cost.** Unsent messages no longer get a verdict each. One sentence says that any which was tried may still appear.
