# An undo only invites one who has left

**Found by** a tester of the fixes to rooms, a model (`undo_brings_back_one_who_left`). Cy was removed from a private room, and left it. The removal was undone, and `members` showed her as present.

**Cause.** The leave of one who was out published nothing to the log.

**Fix.** It says that she has left, under the last key that she has. That costs one publish. The `undo` gives her grant back, so she is listed with no name, like anybody who is invited, and can join.

**What is left.** She is still listed, which the script counts as the bug, and is given keys.

| option, on paper | why not |
|---|---|
| She resigns, though that is void. | An invitation through a node of 3d626c98 would not name that, and so would admit nobody. Do it once rooms have no such nodes. |
| The `undo` lets the removal of one who has left stand. | A rogue's victims would stay banned and purged for having tidied their lists. |

**Test.** `overruled::one_who_has_left_a_private_room_after_his_removal_is_only_invited_when_that_is_undone`.
