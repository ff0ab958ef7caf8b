# A bot answered old messages again after a move

**Found by** a model tester. Four pings got seven answers. `room tail` printed repeats too.

**Cause.** A sibling repeats the last two minutes, and `follow` knew only what it had given itself.

**Fix.** As it begins, `follow` asks its node what would be repeated, and counts all of that as given but for what lies after its cursor. `room tail` drops what it has printed.

**Test.** `bot_answers_again_after_a_move`, `every_client_moves_by_one_rule`.

Dropping by `sent_at` would have needed no request, but loses the messages of a slow clock.

**That was incomplete,** as another model tester showed. One throttled call ended the read, which is now retried (`throttled_follow_repeats_after_a_move`). `room tail` knew nothing from before its start, nor of edits, and dropped repeats only with `rebuilt` (`tail_prints_old_messages_after_a_move`).

**Cost.** Two more calls at the start, and two minutes of messages in the quota.

**Left.** Messages from before the start are still given, with `rebuilt`, if that first read fails for 30 s, if the siblings are added later, or if a restarted sibling repeats more than the first would have.
