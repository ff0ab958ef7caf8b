# A spent quota was called unconfirmed

**Found by** a model tester. Python's `send` and `create` raised `Unconfirmed`, and never `OverQuota`.

**Cause.** The quota was checked for each record, where the node cannot say that no part of the call has left.

**Fix.** A call that publishes is checked first as a whole, and that refusal says that it was not sent.

**Test.** `python_calls_a_spent_quota_unconfirmed`.

I first meant to mark the refusal of each record. That would have called a change unsent whose first record was stored.

**That check brought a bug,** which another model tester found (`spent_quota_refuses_a_stored_retry`). It refused the retry of the very message that had spent the quota. A send with a key is now judged at its record, which is called unsent if it is that key's first try.
