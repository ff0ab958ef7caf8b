# An undo with a purge left the messages of one who had left

**Found by** [the plain model](a-community-beside-a-plain-model.md), in 3 of 2,000 seeds, once [more leaves waived grants](an-undo-gave-a-role-to-one-who-had-left.md).

**How it showed.** `remove` with `purge` and `undo`, of a former moderator who had left, succeeded and deleted none of his messages.

**Cause.** An `undo` lists the messages of those who have waived their grants, to let those stay. A removal lets stay all of its target's that are listed.

**Fix.** With `purge` the target's are taken off the list.

**Tests.** `an_undo_with_a_purge_deletes_the_messages_of_one_who_has_left`.

**Cost.** None.
