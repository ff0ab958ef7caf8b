# A missing user keeps their webhooks

**Found by** the tester `disks`, a model (N120, `missing_user_loses_webhooks`).

**How it showed.** One start without `users.json` deleted every subscription.

**Cause.** A token that was not found was taken for revoked.

**Fix.** Such a subscription stays on disk, unserved, unless its token is listed as revoked. When the user is back, it begins with what is new from then on.

**Test.** `one_start_without_the_users_ends_no_webhook`.
