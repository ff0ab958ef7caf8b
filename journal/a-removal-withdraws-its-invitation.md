# A removal withdraws its invitation, and a lifted ban is seen (N104)

**Found by** a tester of the pages, a model.

**How it showed.** In a private room a lifted ban stayed in `me`, a withdrawn invitation stayed listed, and a ban brought up an invitation from before it.

**Cause.** The lifting was sealed under a key that the banned one lacks. One who has not joined does not read the log at all, and an invitation did not say which grant it came with.

| option, on paper | verdict |
|---|---|
| An invitee's node follows the room's log. | Any stranger could make any node load a log of any size. |
| A notice ends the invitations that are older than itself. | A slow clock would lose the next one. |
| **A notice names grants.** | Chosen. |

**Fix.** An `Unban` goes unsealed. An invitation's salt begins with four bytes of its grant's id, and a node that has the log leaves out those whose grants have ended.
For anybody else, a removal writes a `Withdrawal` to their inbox, with the grants that make its author a moderator. An `undo` does the same for those whom it puts out, and invites those whom it lets in again.

**Tests.** Two of `web/test/dialogs`, which failed before, `inbox.rs`, and `overruled::one_who_is_banned_from_a_private_room_learns_when_that_is_lifted`.

**Cost.** Former members see when a ban is lifted. Removing one who has not joined takes a publish more, and gets `503` if that fails. 3d626c98 skips a withdrawal.

**What is left.** What goes through 3d626c98 is as before. An `undo` writes to at most 32 other inboxes, and its retry to none of them. A withdrawal that is read before its invitation does nothing.

**Wrong guess.** The first try wrote to the inbox of everybody who was removed, which the test of a move's publishes refused.
