# A late first try undoes nothing

**Found by** the tester `clients`, a model (N42, `retried_edit_undoes_later_one`). A proxy held an `edit` back. The Python client retried it, and made another. The first try then came, and undid that. So did a `set_role`.

**Cause.** The node took each try for a new call.

| option | why not |
|---|---|
| A `key` in every call. | Nodes of 3d626c98 refuse unknown fields. |
| `Idempotency-Key`, with the answers kept. | An edit's answer can be 60 kB, for every user and every call. |
| **Numbered tries.** | Chosen. Only calls that were retried are remembered, in 16 B each. |

**Fix.** The header `Ledgerpost-Try` numbers each try, and the node refuses one that a later one has overtaken. Python's is the only client that retries these calls.

A failed publish can come late in the same way. So a removal's salt now follows from what its author knows of its target, and its retry is the same record.

A restart forgot the tries (`late_try_outlasts_restart`, which failed before). They are now rows of `accounts.db`, saved before their calls begin. That costs a numbered write one more turn of the rooms' thread, and a retry a sync.

**What is left.** A retried removal is another record if its target wrote in between, or if it goes through a node that knows more.

**Tests.** `python/tests/test_retries.py`: `test_a_first_try_that_comes_after_its_retry_undoes_no_later_edit`, and `overruled::a_failed_ban_that_is_stored_late_undoes_nothing_that_followed_its_retry`.
