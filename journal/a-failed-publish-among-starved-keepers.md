# A stream missed a failed publish while every node was short of CPU

**Found by** a sweep of fresh trial seeds (9501341). It is open.

**How it showed.** A publish was refused as `TooHot`, and stayed on its own node's disk. Two fellows listed it 6 and 8 s later, and got it only 16 s after it had come. They dated their copies back, so history has it and one stream never gave it. The trial calls it acknowledged, but it was not.

**Cause.** A copy of that age counts as new only if a [jury](a-failed-publish-that-appears.md) of ready keepers lacks it. Every frame took 39 ms, and two keepers had just restarted. Presumably too few sat; that was not traced.

**No fix was built.** Calling every copy without a jury new would repeat acknowledged messages after each such outage. Leaving it until a jury sits would hold back the third copy of acknowledged ones.

**Test.** `streams_get_a_failed_publish_among_starved_keepers…` is expected to fail. It replays the seed, so a change to the core's timing can make it pass with the bug still there.

**Since then,** [settled copies](settled-copies.md) have mended this.
