# An answer from the node ends an outage

**First found by** the tester `clients`, a model (N79).

**How it showed.** After 35 s without a connection, every later publish of a TypeScript program to one topic failed with `disconnected`.

**Cause.** The oldest message was told the topic's time. The outbox still held the outage as its trouble, so it gave that message up for its age and paused for up to 4 s. The next one then met the same.

**Fix.** A refusal that asks for a new stamp clears the trouble and the pause, as a success does.

**Tests.** `web/test/outbox.test.ts`, and the script `typescript_never_publishes_again`.
