# One who is back in a private room gets its keys, though nobody sends

**Found by** [the model of rooms](a-model-of-rooms.md), seed 303046.

**How it showed.** A member whom a failed `undo` brought back lacked an acknowledged message, for as long as the room stayed quiet.

**Cause.** The `undo` had crossed another change, so the room had no current key, and upkeep left each move to the next sender.

**Fix.** Upkeep moves the room if a used key is stored neither under another nor for each reader.

**Tests.** `one_whom_a_failed_undo_brings_back_gets_the_keys_though_nobody_sends`, which failed before.

**Cost.** A move in such a room. It takes up to 30 s, in which that member's pages still lack the messages.

**Wrong guess.** The first try counted lists of keys that the node had only read, and so the one node that could help saw no need.
