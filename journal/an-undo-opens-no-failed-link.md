# An `undo` opens no link that only one node has read

**Found by** [the model of rooms](a-model-of-rooms.md), seed 305628.

**How it showed.** A link was open after an acknowledged removal with `undo`.

**Cause.** A failed `link` had crossed its author's ban, and was void. The node that had read it passed it on only once the `undo` made it count.

**Fix.** Void links are passed on as void removals are, so the `undo` sees and closes them.

**Tests.** `an_undo_opens_no_void_link_that_one_node_has_read`, which failed before.

**Cost.** One publish for such a link.
