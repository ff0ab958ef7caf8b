# History gets its numbers once it is whole (N26)

**Found by** the tester *record*, a model. One who sent while their node first read a room got its history out of order in `updates`.

**Cause.** Answering the send numbered the history so far, with the sender's own message last. A failed page did the same.

**Fix.** `Timeline::place` does nothing until the history has ended, so no caller can number a part of it.

**Test.** `history_is_told_in_its_order_though_one_sends_while_it_is_read`, and the case `updates_out_of_order`.

**Cost.** `updates` gives no message of a room until all its topics have been read once.
