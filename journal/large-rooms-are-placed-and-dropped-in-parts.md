# Large rooms are placed and dropped in parts

**Found by** a model, as [what was left](reviews-and-lists-are-cut-into-turns.md) of an earlier fix.

**How it showed.** With 100,000 messages, a bystander waited 4.5 s for a backlog and 0.7 s for a leave. A purge was answered only once the node had worked through it, so a long one got `503`.

**Cause.** Placing and dropping were one turn each. Every answer in a room waited for its review, and so did the acknowledgement of the purge.

**Fix.** A backlog is placed 512 at a time, while its room waits as for a review. A room that is dropped gets a new key, and the old key's rows go in turns of their own.
Acknowledgements overtake a busy room's mail, and only answers that show the room wait. The bystander now waits 0.1 s.

**Tests.** `large_room_holds_others_up`, `a_large_backlog_is_placed_in_parts…`, `a_page_waits_for_all_of_a_backlog…` and `a_forgotten_room_is_empty_at_once…`.

**Cost.** `rooms.db` has version 4, with an index of the messages that await a position, and the table `forgotten`. The first start reads all posts once for that index.
Expiry is still one turn, which is an hour's messages unless the node has been away.
