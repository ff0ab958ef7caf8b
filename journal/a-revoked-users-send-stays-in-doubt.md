# A revoked user's send stays in doubt

**Found by** the tester `clients`, a model (N83, `revoked_send_says_not_stored`). A `send` got `404`, or `unauthorized` on the WebSocket, and everybody was shown it.

**Cause.** A call that was under way when its user or its token ended got the lasting refusal that a new call would get.

**Fix.** It gets `503`, as a topic's publish does. The WebSocket says so for each write, before it ends. The retry then gets `401`, which is the only cost.

**Test.** `ledgerpost/tests/rooms/http.rs`: `sends_that_are_on_their_way_when_their_user_is_revoked_get_no_lasting_refusal`.
