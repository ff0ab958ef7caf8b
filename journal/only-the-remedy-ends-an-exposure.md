# Only the remedy's own change ends the secret's exposure

**Found by** a model tester. A thief who had fetched the secret under 0.5.0 removed one node of his through another, which was never listed. He so made the next secret, and `admin-token` then changed nothing.

**Cause.** [The note of the exposure](no-token-fetches-the-secret.md) was dropped at any change of the secret. That was my wrong guess.

**Fix.** It is dropped only by the handover that the node itself makes after its token was replaced. Even its own removals do not count, since the stolen token can order those.

**Test.** `thiefs_removal_keeps_his_secret`.
