# An account's calls in a room queue behind one that waits for a read

**Problem.** A call that needs a read leaves the driver's order, and begins again afterwards. We had added two such reads, before a name is looked up and before a `403`, and each let later calls pass: [sends at an approval](sends-swapped-at-an-approval.md), and [levels](a-level-by-name-undid-a-later-one.md). The read for a missing message had always done so.

Only the last option was built.

| option | why not |
|---|---|
| One call at a time for each account and room | A bridge would send one message a round trip. |
| The driver's job waits for the read in its place | It mends only sends. Levels and names never reach a job, and a waiting send holds up every account's. |
| Refuse a call that a later one has passed | That is a lasting `403` from a node that is merely behind. |
| **A queue that exists only while a read is awaited** | Chosen. It replaces `awaits_fresh_log`, which did that for one kind of read and call. |

A queue alone is not enough. The driver refuses a send when it comes to plan it, and later ones may be in the driver by then. So the engine first asks the room's records the same question, and reads before it hands the send over. The driver still decides, since a retry of a message that stands is refused by no rule.

A read counts for all that had queued when it began. Otherwise a flood of refused sends would take a round trip each.

**Cost.** In calm, one more check of the rules for each send. A call that names a missing message holds its account's writes in that room for a round trip, or for up to 8 s in an outage. 256 can queue. A send that a record forbids between the two checks still reads afterwards, and can then be passed.
