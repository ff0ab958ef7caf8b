# A retried change is published

**Found by** the tester `leads`, a model (N109, `retried_changes_are_lost`). Acknowledged retries of `unban`, `invite`, `leave`, `close_links` and `join` held on no other node, 1 to 3 of 24 each.

**Cause, fix and cost** are [those of the key](a-record-that-was-read-is-not-stored.md). Four more places took a read copy for a stored one: a member's own presence, the node's credential,
a renewal, and the retry of purging one's own messages, which listed only those that were still shown.

**Tests.** `unstored::the_retry_of_*`.
