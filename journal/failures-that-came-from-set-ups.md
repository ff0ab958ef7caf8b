# Failures of CI that came from set-ups

## A cut that did not hold yet

**How it showed.** In `test_a_user_goes_on_when_her_node_is_cut_off`, a publish was unconfirmed just after the client's stream had had a message "through the sibling".

**Wrong guess:** a race between the client's stream and its calls. The log had no notice of a move at all.

**Cause.** `cluster partition` wrote a file that nodes read every 50 ms, and returned. The stream got its message through the first node within that time, and the publish then went there as the cut began. Unconfirmed was the right answer.
With a release build, 1 of 6 runs failed. The six took 5.5 s together, so the other five cannot all have seen a move, which takes seconds.

**Fix.** The command returns once the cut holds. The TypeScript tests had a sleep of their own for that, which is gone. The Python test now also demands that the sibling sent the publish. No client has changed.

## A start that needed 31 of its 40 s

**How it showed.** `fast_topic_is_refused` "was not reached", and the end of the log did not say why. So this cause is inferred.

**Cause.** Its thirty stores join in turn, at one a second, and the driver gave any cluster 40 s.

| data | ready after |
|---|---|
| in memory | 30.8, 31.4 and 31.5 s |
| on disk | 32.8 s |
| on disk, with 20 ms more for each sync | not within 40 s |

Lanes share out cores, but all cases share one disk, and the long ones start together.

**Fix.** The driver waits for `cluster up`, which has a limit for each node and names the one that is late. The case keeps its data in memory, so that its 360 MB slow no others.
The run now ends with the last words of each case that failed, and a crash fails it even if the case is open.

**Not done:** all cases in memory. Some need a real file system's cache or births, and the others' sizes were not measured.

**Not explained.** `slow_topic_refuses_other_topics` had failed once beside a build, with no output kept. It passed 13 of 13 runs on three cores beside a build: eight of them at once, and three with all syncs stalled for 0.5 to 3 s in every 7. It is unchanged.

## A sibling that the others had yet to hear of

`a_link_that_is_closed_while_its_sibling_is_out_stays_closed` failed once under load: `sibling remove` did not know a node that had just been added. The node reads its log before a removal, but the command looked the name up in the status before that.
`sibling list` and `remove` now have the node read first. The tests of all three clients assumed the same, and now list the siblings in their set-ups.
