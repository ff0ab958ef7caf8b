# A publish without a key passed one with a key

**Found by** a model tester (`keyless_publish_passes_keyed_one`). History had 1, 2, and streams gave 2, 1. 0.5.0 does it too.

**Cause.** A publish gets its time in its session, and its place in the line when the core gets it. One with a key waits for the disk in between, and only its own connection waited behind it.

**Fix.** The node counts what waits for the disk by user and topic, and her later publishes there take the same queue.

| option | verdict |
|---|---|
| One count for each user | A hung disk would stop her other topics too. |
| **One for each user and topic** | Costs a shared lock for each flush, and a map's entry for each publish that waits. |

**Left.** Two connections can still cross between the stamp and the flush, which is a batch's time, so only publishes that are under way together. A tester showed it with two busy connections: about 30 of 4,000 (`two_busy_connections_swap_messages`).

**Open beside it:** `impatient_retry_misses_new_stream`. A retry that finds its first try under way shares its answer, so a stream that began in between never gets the message. It was in history by then, as when only an answer is lost. Sending it anew would hold the retry 5.5 s, which is longer than such a client waits. That was only reasoned.
