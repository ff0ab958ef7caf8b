# Stores that left together left too few

**Found by** a tester of the operator's tools.

**How it showed.** At round trips of 200 ms, `leave` ran on four of six stores. All four left the directory, and every publish and page was refused.

**Cause.** If fewer than three of a group stay, a store may leave undrained, since only that brings in others. It checked that the network had over five stores, and each did so before it had heard that the others had gone.

**Fix.** The retiring stores of such a group go in the order of their ids, so each counts after the last has gone. Once five are left, the rest wait for more stores, and serve meanwhile.

**Tests.** `stores_that_leave_together_never_leave_too_few` fails without it. `…all_hand_over_if_three_stay` shows that the order holds nobody up for good.

**Cost.** Such leaves take turns.

## A leave beside dead stores

**Found by** a tester of that fix. With three of six stores dead, a fourth left within a second. The topics that had still taken publishes stopped, and a restart did not bring them back.

**Cause.** The same way out opened when fewer than three stayed because fellows were silent.

**Fix.** Beside a silent fellow, a store takes it only if three keepers of each group that would follow are in reach, and three of each that would end are in reach or given up.

**Too wide at first.** A newcomer could not back out of groups that had stopped already. The rule now holds only where a group still serves.

**Tests.** `a_store_that_leaves_beside_dead_ones_stops_no_topic` fails without it. `two_stores_leave_beside_a_dead_one` shows that the way stays open.

**Cost.** Such a store links to a few more, and its leave waits.

## Two of four

Both waited for good: each needed three other homes, and a store that retires was none. In a network of one group, a store that would leave too few behind now acts as a home, and does not count as drained.
The lower ids go. `of_too_many_that_leave_together…` fails without it. The health check of a leave that waits names the fellows that are full, silent or leaving.

## A leave beside two dead stores

In trial seed 910140 one of six stores was dead and excused. Another left as a second died. By its story, that gave some spans both dead stores, and neither can be excused there beside the other, so whole pages wait for a vote or `give-up`.
`a_leave_beside_an_excused_store…` scripts that, and fails without the fix.

| option, all but the last on paper | verdict |
|---|---|
| carry the excuse into the new span | It would change which reads count as whole, and so needs a model. |
| retire, and wait with the last step | A store that retires is no home, and a vote needs three. Each would wait for the other. |
| **put off retiring while a group that serves would be left with two silent keepers** | Chosen. The store is an ordinary keeper meanwhile, so no rule about answers changes. |

**Cost.** Such a leave waits for a return, a vote or `give-up`, and its health check says so. `a_leave_that_waits_for_two_dead_stores…` tries each.
A death that nobody has noticed by the switch cannot hold the leave back.
