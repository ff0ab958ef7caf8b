# Rooms' follow-up is derived from the log

**Problem.** Seven expected failures had one cause. What must follow a change was done once, by the node that made it, from what it had in memory.
Its node restarted, or had not seen a crossing change, or reached a bound, and nobody else knew that anything was owed. Each earlier patch had widened a window.

**Constraint.** Nodes of 0.4.0 must agree on the roster and the epoch, or they give keys to different people. So no verdict has changed, and no new kind of record exists.

## One who has left, and whom a void removal brings back

Any moderator's node removes such a *stray* at its upkeep. The list of those who had asked for an `undo`, and its ten minutes, are gone.
[That was tried before](two-remainders-of-strays.md), and lost only to invitations through 0.3.0, which left no record. Those of 0.4.0 leave a grant.

Each removal moves the room, so moderators take turns of 2 s, by rank. `any_moderators_node_keeps_out…` counts one removal from two nodes that could make it.

**Cost.** The stray has the key for 2 s for each higher moderator whose node is off, and at most until the next upkeep, 30 s.

## Letters to inboxes

Which invitations are dead, and which hold again, is a function of the records (`room/letters.rs`). The open question was how nodes know that a letter is stored.

| option | verdict, on paper |
|---|---|
| Nothing: write again at each start. | A publish for each person who was ever removed, from each moderator's node. |
| A receipt with a made-up id. | Nodes do not save receipts of what is no record, and a newcomer's lapse after a retention. |
| A new kind of record. | It would do, but 0.4.0 would judge it, and a list already is what is needed. |
| **A list of markers, by a moderator.** | Chosen. No removal names it, so it changes no verdict. Members renew it while it is needed. |

A marker is the hash of a grant and of the removals that decide it. So a second removal after an `undo` needs a new letter, and a former moderator who signs more void removals causes none.
He can sign any number of void grants, so 2,000 letters at most follow from one removal. A node writes what was owed at two upkeeps in a row, which spares it what another is writing.

This also mends what had no test: renewals beyond the 32nd, an invitation that crosses its author's removal, and a letter that failed after its removal was stored.

**Cost.** A removal that writes letters takes one more publish, and its receipt. After an upgrade, each person who was removed and is no longer present gets one more withdrawal, which changes nothing.

## Edits and reactions

A post is signed for the node that publishes it, so that nobody else can keep a message from expiring. An amendment is nothing without its message, so any member may now *carry* one, in a payload that 0.4.0 drops.
The lists that let it stay, and its node's credential, go along. Without those a leaver's reaction is carried and then hidden.

An author's node still signs one anew after half of the retention, since 0.4.0 reads only that. Others carry it after two thirds, 64 KiB at each look. That first way can go once 0.4.0 is no peer.
The latest version is renewed even if it takes a reaction back, or a copy of the earlier one could outlive it. Reactions to a message from a fast clock are renewed too, which they were not.

**Cost.** Two lookups in an index for each post, with that of deletions below. Not measured.

## Deletions in a flood

| option | verdict, on paper |
|---|---|
| Shed no deletion of a real message. | A newcomer reads the log first, and cannot know which those are. |
| Read the log again before showing what a shed one may cover. | Each new message of a flooder would cost a read of his flood. |
| Write every deletion to the disk as it comes. | A row more in calm times, for no gain. |
| **Write what one says to the disk as it is shed.** | Chosen. Each post is looked up there. |

A row costs its signer 16 bytes of quota and the node about 70, which is no more than a short message does. Deletions that are known to hit have a bound of their own, so junk does not end their renewal.

**Cost.** A flooded room can hold 192 MiB of records, and not 128.
