# A packet has waited no longer than its socket has been full (K121)

**Found by** a run of the test suite. `a_node_whose_clock_is_days_off_notifies…` failed once at "invite at +2d", and twenty fixes were taken back for it.

**How it showed.** Four tests of clocks were run 36 times, twelve runs at once on eight cores. That test failed 3 times. In 27 runs one of the four failed, most often because a relay whose clock was three minutes ahead refused a join as `overloaded`.

**Cause.** A node takes the time that a packet waited in its socket for a sign that it is short of CPU. That is the wall clock less the kernel's stamp. `libfaketime` moves only the first, so every packet seemed to have waited for minutes or days. The node then greets no caller and holds its work back. A real step forward does the same for the packets that are in the socket.

**Fix.** The socket notes, by the monotonic clock, when it was last empty. A longer wait is impossible, and counts as none.

**Test.** `a_packet_that_is_stamped_before_the_socket_was_last_empty…`. The same four tests then passed 48 runs of 48. I did not trace the missed invitation step by step.

**Cost.** One reading of the clock for each batch of packets. [Slow machines](what-the-fixes-cost.md) show none.

**Wrong guess:** that the fault lay in notifications, or in the inbox's stream.
