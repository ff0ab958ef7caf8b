# A key serves the sends that waited for it

**Found by** the stress tester, a model (N116, `steady_leaves_stop_sends`). While 12 people a second left a private room, 8 of 15 sends from 300 ms away were refused.

**Cause.** A sender made a key, and planned again once that was stored. By then another leave had come, so it made the next.

**Fix.** That key serves the sends that had come before it was planned, for as long as the read of the log that it was planned on is under 5 s old. It leaves out everybody whose departure the node knew of when those calls came, and everybody whose removal was acknowledged 5 s before the message is dated.
So the promise holds as it did. What [lost earlier](one-key-for-many-leaves.md) was to use an old key for sends that come later.

Publishing the message with its key would be simpler, but would take a key for each message.

**Cost.** One who leaves while a message waits, which is up to 5 s, can read it. She could before, if the node had yet to hear of her leave.

**A bug beside it.** Without the fix our first test did not fail by a refusal, but by the messages' order. While a send was publishing its key, a later one could pass it under a key from another node. Later sends now wait for it.

**Tests.** `no_send_is_refused_while_people_leave_…`, `sends_go_through_in_order_…` and `a_send_that_makes_a_key_is_not_passed_…`.

**What is left** is the reader's side, which a model found while it tried this change (`steady_leaves_stop_a_far_reader`). A room places nothing while any key's topic is in its first read, and each move opens another before a far node has read the last. No fix has been tried. A message need wait only for the topics that were open when it came.
