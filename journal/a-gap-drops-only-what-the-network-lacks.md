# After a gap, only what the network lacks is dropped

**Found by** a tester, a model (`gap_repeats_and_moves_messages`).

**How it showed.** After a pause of a whole retention, the oldest message came twice and moved to the room's end.

**Cause.** [The node dropped old messages by its clock](a-room-is-read-again-after-a-gap.md), and then read the room again. Stores hold a message a little longer than the retention, so some that had been told came back as new.

**Fix.** It reads first, and then drops the old ones that did not come. The log's cursor is not saved meanwhile, so a restart finds the gap again.

**Tests.** The script, `a_gap_in_the_log_never_drops_what_the_network_holds…` and `an_old_message_that_is_excepted…`.

**Cost.** A message whose deletion was in the gap stays in partial pages until that read ends.

**Wrong guess:** that a better margin would do. It only made the bug rarer.
