# A later rule refused the retry of a message that stands

**Found by** a model tester, on 0.5.0.

**How it showed.** Bob's vote was stored, his node crashed, and the channel was closed. His retry got a final `403`, though all were shown the vote.

**Cause.** A retry was spared the rules only if the node remembered an acknowledgement, which it kept in memory.

**Fix.** Every keyed send now looks up its tries in `rooms.db`. If there is one, no rule applies, nor the role that it takes to send.

**Tests.** `retry_after_restart_meets_a_later_rule` and `no_later_rule_refuses_the_retry…`.
