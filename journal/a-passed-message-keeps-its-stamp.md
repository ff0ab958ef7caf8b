# A message that a later one has passed keeps its stamp

**First found by** the tester `clients`, a model (N80).

**How it showed.** The first of two publishes was told the topic's time, the second's answer was lost, and history had them swapped.

**Cause.** TypeScript dropped the first stamp at once, before it knew whether the second could get a new one too.

**Fix.** It decides once nothing is in flight, by Rust's rule. Reading the code showed a second way to swap: a message that found no connection had no stamp, and a later one that found it back was stamped first. That one now waits.

**Tests.** `web/test/outbox.test.ts`, and the script `typescript_swaps_two_messages`.

**Cost and limits.** Both messages then stand before the other sender's message whose time was ahead, as in Rust.
