# A client's publish failed for good after the node's clock was put right

**Found by** a tester of the clients' fixes.

**How it showed.** A node an hour ahead refused a publish, and the client retried. Once the clock was right, the call failed with "it may have been stored".

**Cause.** The refusal was a plain `unavailable`, after which a message must keep its stamp, and the node no longer took that stamp. A throttled try did the same.

**Fix.** A refusal of a try that never left the node says so at the end of its text, and both clients may then stamp anew. A new code or field would have broken released clients, which parse the binary form strictly.

**Tests.** `a_clients_publish_that_was_refused_for_the_clock…`, and "a try that never left the node…" in `web/test/client.test.ts`.

**Cost.** None.
