# Stores that left together left too few

**Found by** a tester of the operator's tools.

**How it showed.** At round trips of 200 ms, `leave` ran on four of six stores. All four left the directory, and every publish and page was refused.

**Cause.** If fewer than three of a group stay, a store may leave undrained, since only that brings in others. It checked that the network had over five stores, and each did so before it had heard that the others had gone.

**Fix.** The retiring stores of such a group go in the order of their ids, so each counts after the last has gone. Once five are left, the rest wait for more stores, and serve meanwhile.

**Tests.** `stores_that_leave_together_never_leave_too_few` fails without it. `…all_hand_over_if_three_stay` shows that the order holds nobody up for good.

**Cost.** Such leaves take turns.
