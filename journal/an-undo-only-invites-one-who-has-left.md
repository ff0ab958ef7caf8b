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

**What is left.** An `undo` that crosses the leave (`one_whose_leave_crosses…`), or a call through 3d626c98, still invites her.
