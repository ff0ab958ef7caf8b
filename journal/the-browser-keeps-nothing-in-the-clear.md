# The browser keeps nothing in the clear

**First found by** the model that wrote [what a sign-out leaves](what-a-sign-out-leaves.md), as a limit of that fix (K143).

**How it showed.** A tab that was closed without a sign-out left its channels' names, which are their keys. What a sign-out left let anybody test guesses at a weak `api.token`, at one hash each.

**Cause.** The browser's cryptography is asynchronous, so the live entries were plain and only a copy was sealed.

**Fix.** Each entry's name and value are sealed as they are written, with AES-GCM-SIV from `@noble/ciphers`. That also works over plain HTTP. For a token that no node made, the key and the mark come from scrypt with 64 MB. Clearing the entries as the last tab closes was the other option, but a crash or a phone skips that.

**Tests.** `web/test/accounts.test.ts` and `web/test/seal.test.ts`.

**Cost and limits.** A new format in the browser, to which 0.3.0's entries move at the first sign-in. Until then they stay as they were. A tab of 0.3.0 that is still open loses sight of its channels until it is reloaded. Guesses are slow, and not impossible: that would take a secret from the node, whose loss would lose the channels. A chosen token costs one scrypt at each load.
