# Slow mode counted tries, and readers count messages (N99 to N101)

**Found by** a tester, a model.

**How it showed.** A send that was refused for its quota started an hour's pause. A demoted moderator's first message was accepted and then folded. A restart ended a pause.

**Cause.** The sender's node kept in memory when it had last planned a plain member's send. Readers go by the author's last message.

**Fix.** The sender's node does so too: by each message of its accounts' that comes, and by the last that the timeline has. A send also holds others off while it is being published. That covers siblings, moves and a lost `rooms.db`.

**Tests.** `slow_mode_counts_a_refused_send`, `demoted_members_first_message_is_folded`, `restart_forgets_slow_mode`, and those in `slow_mode.rs`.

**Cost.** One lookup for each send in slow mode. If a failed try is stored late, after its author has sent another message, readers fold one of the two.

**First guess,** to end the pause if the refusal says that nothing was sent, would have left an hour's silence after each `503`.
