# A bystander of crossed removals can be added again

**Found by** a model tester. A third sibling had followed the winner and seen the loser's handover. `sibling add` then failed on it, until it was confirmed too.

**Cause.** A join cleared the doubt only if the key changed. And a bystander compared the rival's id with its own, not with that of the node which it had followed.

**Fix.** A join clears the doubt if the siblings' log has all the users and devices that this node admits. The comparison is between the two removers.

**Test.** `crossed_removals_refuse_sibling_add`.
