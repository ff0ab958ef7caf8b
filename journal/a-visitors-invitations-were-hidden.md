# A visitor's invitations were hidden, and a timed-out member's were not

**Found by** a tester, a model, who was asked to break the fix.

**How it showed.** One who had joined an `approval` community and left invited a friend there, got `200`, and she never saw it. One in a timeout left, asked a member for direct messages, and joined again.

**Cause.** [Our fix](the-silenced-reached-members.md) had the reader's node count a leave as a presence, and ignore timeouts. After a leave the sender's node no longer has the room, and refuses nothing.

**Fix.** One who awaits approval is silenced only while in the room. The reader's node heeds timeouts.

**Tests.** `visitors_invitations_are_never_listed`, `timed_out_member_leaves_to_reach_others`.

**Cost.** One who leaves unapproved can write to ids that he has seen, as any stranger can. No update tells of a request that a timeout's end uncovers; the next `me` has it.
