# An acceptance can be repeated

Found by the outside check of promises (K29), and traced by the tester `suspects` (N40). Both are models. The retry of an `accept` that had taken effect got `404`.

**Cause.** An invitation was looked up among those that `me` lists, which leaves out those to one's own rooms. A second `decline` failed likewise.

**Fix.** `accept` also takes an invitation to a room that the account is in, and is then a second join. After a removal or a leave it is still refused, so a late retry brings nobody back.
`decline` takes one that was declined.

**Tests.** `an_acceptance_can_be_repeated_…` in `rooms/tests/rooms/copies.rs`, and `the_answer_to_an_invitation_…` in `ledgerpost/tests/rooms/http.rs`.
