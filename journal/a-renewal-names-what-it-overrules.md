# A renewed invitation names the removals that it overrules

**Found by** a tester of the last fixes to inboxes, a model.

| case | how it showed | cause | fix |
|---|---|---|---|
| `undo_drops_second_invitation` | An `undo` dropped an open invitation that followed a declined one, or repeated a declined one. | A renewal counted as answered if any invitation with its grant was. | It goes by the room. A withdrawal that closes an open one also forgets the earlier answers. |
| `retried_undo_skips_invitations` | A retried `undo` succeeded, and renewed 1 of 12. | It wrote to those whom this try moved, and the log had the first try. | It compares with the roster without its own tries. |
| `slow_undo_loses_invitation` | A withdrawal closed the renewal that had followed it. | An inbox is read by its senders' clocks. | A withdrawal names its removal, and a renewal those that are undone. |
| `leave_shows_a_members_invitation` | A leave brought up an invitation that admitted nobody. | Only the room's records hid it, and the node forgot those. | The leave answers what they show to be dead. |

**Tests.** The scripts, which failed before, and one for each in `rooms/tests/rooms/inbox.rs`.

**Cost.** A field at the end of each kind of letter, which takes the place of a bit in the salt. A retry writes again to those whom its first try had reached.

**What is left.** A withdrawal from a slow clock that is read before its invitation closes nothing, and accepting that is refused. So is accepting one whose grant was voided while its account was a member (`undone_invitation_to_a_member_returns`), since only ended grants hide one.
