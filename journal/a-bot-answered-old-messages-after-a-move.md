# A bot answered old messages again after a move

**Found by** a model tester. Four pings got seven answers. `room tail` printed repeats too.

**Cause.** A sibling repeats the last two minutes, and `follow` knew only what it had given itself.

**Fix.** As it begins, `follow` asks its node what would be repeated, and counts all of that as given but for what lies after its cursor. `room tail` drops what it has printed.

**Test.** `bot_answers_again_after_a_move`, `every_client_moves_by_one_rule`.

Dropping by `sent_at` would have needed no request, but loses the messages of a slow clock.

**Cost.** Two more calls at the start, and two minutes of messages in the quota.

**Left.** Messages from before the start are still given, with `rebuilt`, if that first read fails, if the siblings are added later, or if a restarted sibling repeats more than the first would have.
