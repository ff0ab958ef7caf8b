# Numbers that were given out twice

**Problem.** The outside check set one node's clock two minutes ahead for 3 s, and then cut its power. Afterwards `updates` skipped 10 of 46 messages, and did not say `rebuilt`.
A timeline's numbers follow the clock, and its commits are not synced. We had counted on the clock to start each run above the numbers that a power cut took. Behind them, it gave them out again.

| option | cost | chosen |
|---|---|---|
| Sync every commit. | A busy node would wait for the disk between any two batches. Not measured. | no |
| Start each run an hour above the last saved number. | Numbers would leave the clock, on which a lost file's cursors depend. A step of over an hour would still break it. | no |
| Sync before telling of a number that is 250,000 above the last synced one, and start beyond that. | At most four syncs a second, and one for each message on a quiet node. | **yes** |

A file that is removed has no such bound. Its cursors are told apart by the clock alone, so one from a clock that was ahead can be believed once the time has passed it.
