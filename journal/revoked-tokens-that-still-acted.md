# Revoked tokens that still acted

**First found by** the outside check of 4ed7657.

**How it showed.** A WebSocket with a long row of refusals to read published 40 s after its user was revoked. A request whose head came before the
admin token was replaced, and its body after, created a user.

**Cause.** A token was checked once, with the head. A revocation only closed the session's mailbox, which a busy connection need never look at.

**Fix.** A user knows that they are revoked. Every request of a session asks as it is admitted, and a waiting page asks again at its turn. The admin's handlers
can reach the service only through a call that asks, and ask once a body has come.

**Tests.** `crates/gateway/tests/api/revocation.rs`. **Cost.** One atomic load for each request.

## Called refused, though stored

A publish that was on its way at the revocation got `401`, which says that nothing was stored. It now gets `503` before the session ends. The TypeScript client and the page also passed on
`unauthorized` after a try that may have been stored, and now say `unconfirmed`. Tests: `a_publish_that_a_revocation_overtakes_is_not_called_refused`, and "…when its token is revoked" in `web/test/unsent.test.ts`.
