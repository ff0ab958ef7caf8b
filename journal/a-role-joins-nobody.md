# A role joins nobody to a room

**Found by** a tester, a model (`declined_member_is_pulled_back`).

**How it showed.** Bob was removed from a private room, was invited again and declined. When Ada made him an owner, his node joined for him.

**Cause.** A moderator counted as present whatever removals he had not come back from. A removal that a promotion beats needs no such exception, since it expels nobody.

**Fix.** The exception is gone. He holds the role once he accepts.

**Tests.** The script, which failed before, and `overruled::a_role_does_not_join_one_who_was_removed_and_is_only_invited_again`.

**Cost.** One who was pulled in like this under an earlier release must accept, or join by any link to the room.

**Wrong guess.** That declining should drop the room from his list. One who had not answered yet would still have been pulled in.
