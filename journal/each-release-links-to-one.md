# 97f9fa98 is 0.4.0, and live peers of 0.3.0 are no longer supported

**Problem.** 97f9fa98 called itself 0.3.0, though 0.3.0 cannot open its data, and nothing pinned what it writes. Tokens, the log and retries were all about to get new formats.

**Decision.** It is release 0.4.0. Its own code wrote its frames and a sample of seven stores (4 MB), before any format changed. The sample adds what a migration of users must not revive:
a replaced admin token, a spent sign-up link, a removed webhook and a revoked user with an account. CI opens all five releases' data.

**What ended, and is no fix.** Seven known faults needed a live node or tab of 0.3.0. The changelog now sends such a network through 0.4.0, so their cases are gone.
With them went the Rust client's probe of whether a node knows retried sign-ups, and the chat page's second move of an old tab's entries at a sign-out.
Four mended cases that ran 0.3.0 beside new nodes run 0.4.0 instead.

**Wrong guess: that much code served only live peers of 0.3.0.** Of about thirty places that name it, two did. The rest read its stored records, or serve a present case too:
a roll call's ping also answers for a store that has had too many questions, and a missing list of losers also comes from a store that has forgotten the span.

**Not done: refusing to link to 0.3.0.** Both releases give the same number and no flags, so a node cannot tell them apart.
