# When a channel is live

**Found by** the outside check of 4ed7657, in a browser.

The page said *Live* unless it had heard otherwise, and gave up on what had failed once.

| how it showed | cause | fix |
|---|---|---|
| *Live* for 30 s or more when offline, or with the node frozen | only the greeting, every 15 s, showed life | After 2 s of quiet the client asks for a greeting, and reports 3 s without one. The browser's `offline` counts at once. |
| *Live* just after a reload inside a partition | no state for "not yet" | *Live* needs the stream and a whole page. |
| *Live* over an empty channel after a heal | a failed read waited for a button | Reads are retried. Partial pages stand in for whole ones, with cursors of their own, and the stretch is read again. |
| a blocked topic said "Sign in again", and never came back | every lasting refusal was taken for a revoked token | The page gives the cause, and resumes from its cursor. |

A silent node keeps its connection, since a slow one would otherwise get retries on top. `offline` does not close it either: a node on the same device is still there.
The Rust client does the same with WebSocket pings while it has a subscription.

**Tests.** `web/test/liveness.test.ts`, and `a_subscription_says_that_its_node_is_silent_before_the_connection_is_given_up`.

**Cost.** An idle page, or Rust subscriber, exchanges a small frame with its node every 2 s.

**What is left.** A page that is open when its node is cut off learns that only when the node does.
