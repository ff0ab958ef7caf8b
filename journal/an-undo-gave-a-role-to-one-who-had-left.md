# An undo gave a role back to one who had left

**Found by** [the plain model](a-community-beside-a-plain-model.md), in 1 of 2,000 seeds.

**How it showed.** A moderator was removed, joined again as a plain member, and left. An `undo` of his remover listed him as a moderator.

**Cause.** A leave waived its author's ended grants only if he was out of the room already.

**Fix.** So does any leave of a public room by one who holds no grant.

**Tests.** `an_undo_gives_no_role_back_to_one_who_has_returned…`.

**Cost.** One more record in such a leave.
