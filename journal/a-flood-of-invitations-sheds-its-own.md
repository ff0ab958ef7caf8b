# A flood of invitations sheds its own

Found by the tester `guards`, a model (N35). One person's 200 requests, though ignored, erased those of others on her node.

**Cause.** A full inbox dropped the oldest from the node that had sent most, whoever had sent it.

**Fix.** Stale, ignored and answered ones go first. Then goes the oldest of the person who has sent most, on the node that has.
Some 200 different accounts of one node can still push out that node's oldest.

**Test.** `one_persons_requests_push_out_only_their_own`, in `rooms/tests/rooms/copies.rs`.
