# A revoked store was dismissed unheard, if a successor had its serial

**Found by** reading [the fix for revoked stores](revoked-stores-with-the-last-copy.md), and then shown in the simulator on every seed.

**How it showed.** Three restored stores acknowledged messages apart, and were voted out, replaced and revoked. The keepers took nothing from them, and told them that they had handed over.

**Cause.** Only the directory could show that a peer was a revoked store, so these looked like any stranger.

**Fix.** A link notes that its peer has shown a true credential, though it is no member. A ready keeper takes such a peer for a revoked claimant. The note that dismissed a store unheard is gone.

**Tests.** Those in the simulator's `regrouping/outcasts.rs`.

**Cost.** A revoked operator can claim spans under any new key, within the same allowance and the strangers' 32 links. A revoked credential's signatures are checked at its hello.
