# A revoked node changes no room

**Found by** the tester of operators' tools, a model (`revoked_node_still_moderates`). After a revocation, that node's owners and moderators still renamed rooms, banned and purged.

**Cause.** Only sends and joins asked whether the room hears the node.

**Fix.** Every call does, in one place. Reading, leaving and deleting one's own messages still work, and so does an owner's setting `open`. The cost is that such a moderator must move to another node.

**What is left.** A modified node can skip the check. Changes have no time and any member renews them, so readers cannot tell one from before the revocation from a later one.
To void them all would undo its old bans. Remove its moderators.

**Tests.** `moderation::a_revoked_node_changes_nothing_but_lets_its_users_take_their_messages_and_leave`. The one after it shows what is left, and is expected to fail.
