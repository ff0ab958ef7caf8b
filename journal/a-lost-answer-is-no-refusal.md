# A lost answer is no refusal, in any client

**First found by** the tester `clients`, a model (N81).

**How it showed.** TypeScript and `ledgerpost publish` said that the node could not be reached, of a message that was stored.

**Cause.** At the end of their patience they gave the last try's error. A room's calls had the same mistake in both languages, and so had a file's message that was refused after a doubtful try.

**Fix.** TypeScript fails with `unconfirmed`. Rust's error says "it may have been stored", and has `may_have_stored()`. A try that found no connection now says that it was not sent, and so does a message that only waited behind another's failure.

**Tests.** The script `clients_agree_on_outcomes` runs one table of faults against Python, TypeScript and the command line, in a topic and a room. Also `web/test/outbox.test.ts`, `crates/gateway/tests/api/rust_client.rs` and the script `stored_publish_is_not_unconfirmed`.

**Cost and limits.** A TypeScript program that compared `code` with `disconnected` or `unavailable` after a publish can now meet `unconfirmed`. Its `temporary` is that of the last failure, so retries with a key work as before.
