# What testing found in rooms

**Problem.** The [follow-up of removals](follow-up-from-the-log.md), the [waits](rooms-wait-until-they-know.md), [erasing](deleted-text-leaves-the-disk.md) and the [copy of records](room-records-are-backed-up.md) had been tested only by their authors. A model that wrote none of it read them, and ran real nodes.

| fault | cause | now |
|---|---|---|
| An uninvited or revoked node could have reactions shown. | A carried amendment names its node, and its author can sign for any. Before, the publish proved it. | Only a node that the room hears can carry what names another. It sends its own credential along. |
| A damaged row lifted a ban (`damaged_row_spoils_its_copy`). | It replaced its sound copy in `room-records`, and a damaged room is not renewed. | A row that differs from its copy is checked against its id first. |
| With two of nine stores down, a restart stopped sends and live messages in a private room that had moved 25 times. | It waited for every old topic, and one of so many nearly always has both as keepers. | That a topic was read to its end after the move is saved with its cursor, so lost writes take both. Whole pages still need it, since an import can add to it. |
| With 900 rooms and round trips of 400 ms, no webhook could ever be added. | Two reads a room, 64 at a time, take over 8 s, and each retry began anew. 990 rooms at 200 ms took 7.0 and 7.5 s. | What was read since a try that ran out of time counts for a retry within 30 s. |
| After a leave, a direct room's old request was listed, and IRC replayed the talk. | It had crossed the account's own, and came after the join had answered all others. | A leave answers it. Answering it as it comes could lose a new one that overtakes a leave through another node. |

**Costs.** If a carrier is revoked, newcomers lack what only it has carried until members carry that again, for up to a third of the retention. An invited node that is modified can still name another, and revoking it does not hide that from those who have it.
What is sent between a subscription's first try and its retry can notify, as it would if that try had taken effect.

**What held.**

- 3,000 sends, edits and deletions through two new nodes and one of 0.4.0, with 17 moves, while `rooms.db` was lost, rolled back and damaged, and nodes were killed, paused and cut off. All agreed, in each sender's order, and none of 811 deleted texts was on a new node's disk.
- 1,000 deletions and a purge of 8,000 messages, with a kill just after it. Another room waited for 0.34 s at most.
- The first rewrite of 40 MB on a full disk, and with no folder for temporary files. Both were wrong guesses at an outage.
- 16 undos that crossed a leave, beside 0.4.0. If the undo goes through that release, two moderators can each renew an invitation, and both are listed. Each admits.

**An export of 0.3.0 is an open bug again.** Its case had come to accept a warning, though the name is still lost. Both forms now run.
