# An undo brings back nobody who has left

**Found by** a tester of the fixes to rooms, a model (`undo_brings_back_one_who_left`).

**How it showed.** Cy was removed from a private room, and left it. The removal was undone, and `members` showed her as present. After a first fix she was listed as invited, and still got the room's keys.

**Cause.** The leave of one who was out gave up no grant.

| option, on paper | verdict |
|---|---|
| She resigns, though that is void. | An invitation through a node of 3d626c98 would not name that, and so would admit nobody. |
| The `undo` lets the removal of one who has left stand. | A rogue's victims would stay banned and purged for having tidied their lists. |
| Readers leave her out of the members and the keys. | With a modified node she could hold the key unlisted. |
| The `undo` goes by her last presence. | Only her node can renew that, so it ends after a retention. |
| **She waives her ended grants, and the `undo` removes her anew.** | Chosen. All releases agree on the roster. |

**Fix.** Her leave publishes a `Waiver`, which members renew. An `undo` that would give back only waived grants adds a plain removal, which lets all her messages and changes stand.

**Tests.** The script, which failed before. In `overruled`: `one_who_has_left_a_private_room_after_his_removal_stays_out…`, and the one after it.

**Cost.** A new kind of record, which 3d626c98 skips. An `undo` lists the messages of all who have waived.

## An undo that crosses the leave

**Cause.** Neither had seen the other, so she held a waived grant.

**Fix.** For ten minutes the node of the `undo` looks for somebody with only waived grants, whose last presence is a leave, and adds the same removal unasked. A second round in each call would have cost every leave and `undo` a read.

**Found beside it,** by reading: a waiver that came while an `undo` was listing messages got its author a removal that named none of hers, and so voided them. A job now lists again if its scopes have grown.

**Tests.** The two `one_whose_leave_crosses…`. The first was an expected failure.

**Cost.** She has the room's key until that removal, a few round trips later. If that node restarts before it has read her leave, she stays invited (`…that_crossed_it_restarts_at_once`).

**Wrong guess.** At first any moderator's node did so, at any time, which also mended an `undo` through 3d626c98. But that release invites one who holds a grant without any record in the log.
A tester, a model, had such an invitation voided (`unasked_removal_voids_invitation`).

## A leave through 3d626c98 cannot be heeded

That release writes the leave of one who is out only to her sealed backup, and forgets the room. One who stays on its list publishes nothing either while she is out.
So all that the room's members can read is the same for both, and an `undo` must treat them alike. To keep both out would leave a rogue's victims removed, and to invite both gives both the keys.
`undo_brings_back_old_nodes_leaver` stays open, and ends when her node is upgraded before she leaves.
