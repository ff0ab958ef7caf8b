# A flood of invitations sheds its own

Found by the tester `guards`, a model (N35). One person's 200 requests, though ignored, erased those of others on her node.

**Cause.** A full inbox dropped the oldest from the node that had sent most, whoever had sent it.

**Fix.** Stale, ignored and answered ones go first. Then goes the oldest of the person who has sent most, on the node that has.
Some 200 different accounts of one node still pushed out that node's oldest (`ignored_sender_empties_inbox --accounts`). Now somebody's only invitation makes way for none.
To drop the new one would only be another loss, so the inbox is read again each time that half of it has been answered or ignored. Up to 1,000 answered ones are kept by their ids for that.

**Cost.** Those reads, and up to 90 kB more in an account. An export leaves the ids out.

**Test.** `one_persons_requests_push_out_only_their_own`, in `rooms/tests/rooms/copies.rs`, and `inbox::many_accounts_of_one_node_cost_none_of_its_other_invitations`.
