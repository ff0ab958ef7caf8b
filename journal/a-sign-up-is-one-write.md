# A sign-up that fails spends nothing

**Found by** the tester `public`, a model (N41, `failed_sign_up_burns_link`).

**How it showed.** On a full disk a sign-up got `503`, and its link was used up.

**Cause.** The use was spent first, and three more writes followed.

**Fix.** The engine only finds an unspent use. One line of `users.json` then has the user, their token and that use, and each start lists such uses as revoked. After that line the token is always given, even if the account could not be named.

**Test.** `a_link_gives_as_many_tokens_as_it_has_uses_though_sign_ups_fail_or_race`.

## A lost answer

An answer that was lost on its way still spent the use (`lost_sign_up_burns_link`, found by a model).

**Fix.** With the header `Ledgerpost-Try`, the token follows from the node's key, the code, the name and the call's id. So a retry finds its user, after a restart too, and nothing more is stored. The page and the Python client send it.

**Test.** `lost_sign_up_is_retried`.

**What is left.** Without the header, a retry has the same bytes as the request of anybody else who has the link and knows the name. To answer it would give them the account, or end a token that its owner may have got.
So `lost_sign_up_burns_link` stays open.

The command line sent no header and made one try. It now numbers its tries, and repeats one that is in doubt for a minute (`a_sign_up_whose_answer_is_lost_still_gives_its_token`).
