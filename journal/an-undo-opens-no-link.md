# An undo opens no link

**Found by** the tester `chat`, a model (N4, `undo_reopens_link`). A moderator who was removed with `undo` came back by a link that he had closed, and read the private room.

**Cause.** The `undo` voided his closing, and the removal closed only the links that were open before it.

**Fix.** A removal works out the roster that it leads to, and closes again each link that would open. That goes before the removal, so the link never gets the new key.
Those whom it had admitted stay. If the void closing had put them all out, those who had joined come back, since undoing such harm is what `undo` is for.

**Cost.** One removal for each such link. An `undo` through a node of 3d626c98 still opens the link.

**Test.** `joining::an_undo_opens_no_link_and_brings_back_whom_its_target_had_put_out`.
