# A subscription that was awaited briefly never resumed

**Found by** a tester of the clients.

**How it showed.** The Rust client's `Subscription::next` is safe to cancel. Under a short timeout, or in a busy `select!`, it gave nothing more after an outage.

**Cause.** The pause and the new `subscribe` lived in the cancelled call, so each call began them again.

**Fix.** They run as a task, which the subscription owns and ends when it is dropped.

**Test.** `a_subscription_resumes_though_each_wait_for_it_is_cancelled_at_once`. It costs nothing.
