# A sign-up that fails spends nothing

**Found by** the tester `public`, a model (N41, `failed_sign_up_burns_link`).

**How it showed.** On a full disk a sign-up got `503`, and its link was used up.

**Cause.** The use was spent first, and three more writes followed.

**Fix.** The engine only finds an unspent use. One line of `users.json` then has the user, their token and that use, and each start lists such uses as revoked. After that line the token is always given, even if the account could not be named.

**Test.** `a_link_gives_as_many_tokens_as_it_has_uses_though_sign_ups_fail_or_race`.

**What is left.** An answer that is lost on its way still spends the use, and so can a failed sync just before a kill. A retry would need a key.
