# A lapsed stamp

**First found by** the outside check of 4ed7657, in a browser.

**How it showed.** Messages sent during a partition of over 9 minutes were stored twice.

**Cause.** The TypeScript client [looked in history](order-across-retries.md) before it took a new stamp. But a store that was cut off held the first
copies, and repair spread them after the look. No read can show that a failed try left nothing.

**Fix.** A message keeps its stamp until the node refuses that. If any try may have been stored, `publish` then fails with `unconfirmed`, and the page
lets the user choose. The client no longer judges a stamp's age itself, so it has all 10 minutes.

The Rust client never took a second stamp, but it passed on a lasting refusal, which reads as "not stored", after a try that may have been. It now says `unavailable`.

Three more ways called a message refused that was stored, or might be. `close()`, or a frame so long that the node ended the connection, failed the publishes under way with that lasting reason.
A tab whose token was revoked did not look whether another tab had tried its message. And the Rust client passed on an answer that it could not read. Now only the node's refusal of that very try counts.
The page also offered *Discard* as if that stopped a message which had been tried.

**Tests.** Those with "not called refused" or "lapsed" in their names in `web/test`, and those with `not_called_refused` in `rust_client.rs`. In a real partition of 10.5 minutes,
with seven nodes and a reload, both messages were unconfirmed on the page and stood once in history.

**Cost.** Any `429` or `503` may follow a stored copy, so a message that was only throttled for 10 minutes is unconfirmed too.
