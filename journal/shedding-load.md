# Shedding by class without knowing the capacity

**Problem.** The node knows only its queueing delay. Capacity differs by machine, by resource and by mix of work. Creditors must lose nothing at ten
times capacity, and one slow sync must refuse no honest peer.

Fixed delay thresholds for each class were reasoned about and dropped: the marginal class flips between all and nothing, and its loudest peer takes it all.
Instead a loop estimates capacity, and shares it by class and then max-min.

The test is one queue in three forms: after admission with its length known (an uplink), after admission with only its head's age known (a disk), and ahead of
admission (the CPU).

| estimate of capacity | result |
|---|---|
| admitted / (1 + the delay's slope) | Right in theory for a known length. An age keeps rising long after admission is cut, so the estimate collapsed: at 10x, light contributors got 93% and the node was 95% busy. Creditors got 97.4% through the onset, even with a known length. |
| work finished, counting our own users' as finished when admitted | Fixed that, but creditors got 82% when our own users were the flood. |
| work finished, all of it reported; not lowered while the delay falls | Chosen. Creditors 100%, light contributors 100%, and the node is fully busy in all three forms. |

**Shedding creditors** took three tries. "When their demand exceeds capacity" never fires behind a CPU queue, where the demand that admission sees *is* the
capacity: the delay grew to 13 s. "At 90% of capacity, unless the delay is falling" let go each time it began to work: 4.3 s. Holding on once it has
begun gives 0.4-0.8 s.

**Cost.** Contributors are spared until the delay reaches 200 ms, so a stall of 180 ms refuses none. The price is the onset of a flood by a contributor: at 10x, behind
a disk, the delay peaks at 2.8 s before it settles near 60 ms. Creditors are served then, but wait. Only a queue that is itself ordered by class would cure that.
