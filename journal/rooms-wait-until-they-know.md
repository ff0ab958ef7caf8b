# Rooms wait until they know

**Problem.** In five places a node answered from what it had, where the network might have more. Each had a test that was expected to fail.

| case | it guessed | now | cost |
|---|---|---|---|
| A send after lost writes passed its author's earlier one, and a retry got another time. | That `rooms.db` has all that it has sent. | A send waits until the room has been read since the start. One who has just joined does not. | After a start with a backlog of over 8 s, sends get `503`. |
| A backlog notified a new subscription, or a room that was just made louder. | That what comes later was sent later. | The call first reads the inbox and the rooms. | Two reads a room, and `503` while one cannot be read. |
| A room that moved showed the new topic first. | That a minute is enough for the old one. | After that minute it takes a cursor at the old topic's end, and waits until it has reached that. | An old topic that cannot be read holds the room up, and `held_up` says why. |
| A late message counted as read. | That a span with fewer messages has only lost some to expiry. | A mark has 16 bits of each of the latest 32 messages in its digests. If this timeline has any others, a span that differs is unread. | About 80 bytes a mark. |
| An import into an old topic took an hour to come. | That a look now and then will do. | The latest 16 old topics are followed. | A stream for each, which is checked every 20 minutes where the topic was read hourly. |

## What lost, all on paper

- **Waiting for the old topic's very end.** One who was removed can fill it faster than it is read, for ever (`one_who_was_removed_holds_no_room_up…`).
- **Waiting for the message that was last.** He can date one ahead that the node has had already. Only the keepers' marks say what has arrived.
- **Accepting a subscription, and judging the backlog by its times.** A slow clock would lose a notification.
- **Only erring towards unread.** A quiet room whose 33rd last message is about to expire would be all unread after an import. [The earlier entry](rooms-digests-in-read-marks.md) was right that this takes bits for each message, but a quiet room has few.
  A busy one errs towards unread if the mark is within three days of expiring, and so always if the retention is that short. The tags follow the digests in their own form, so marks and exports keep their format.
- **Following all old topics.** One member's false keys would open 4,096 streams for each room. So an import from before 17 removals can still be late, which stays a known issue.

**Wrong guess:** that a join's answer is the moment to note who has just joined. The account's backup often tells of the join first, so it is noted as the call begins.

**A test was replaced.** `backlog_notifies_a_new_webhook` demanded that a node which is cut off accept the webhook. It now takes a refusal, repeats the call right after the heal, and demands the same.

**Checked.** The simulator shows that a reader whom a flood outpaces reaches its mark, with and without chapters (`a_reader_that_a_flood_outpaces…`). The rooms' model and storms passed 600 fresh seeds.
