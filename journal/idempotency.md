# A retry is the same message

**Problem.** A publish that timed out may be stored, and its retry must not be a second message, even if the node
lost power in between. A message's id is the hash of its sealed record, and equal drafts seal to equal records, so
the whole problem is to give a retry the first attempt's `sent_at` and salt. At 5,000 keys a second, ten minutes
are three million keys, and that node is to fit in 128 MiB. At 200,000 a second they are 120 million.

The options were weighed on paper; only the chosen ones were built.

| option | trouble |
|---|---|
| derive the id from the key, and let keepers drop repeats | a write reaches any three of five keepers, so two attempts with different times could both be kept, in different places in history |
| derive `sent_at` from the key | history would no longer be in the order of sending |
| a table in memory only | a kill between storing and answering is just when clients retry |
| log the key while publishing, not before | a power cut can then leave a stored message whose stamp is forgotten |
| a general key-value store | the store's own comparison had redb at 25,000 to 37,000 records a CPU-second, dearer than the rest of a publish |
| **log the stamp, sync, then publish** | one more sync in each keyed publish |
| **let the client choose the stamp** | needs the node's clock, so it does not fit plain HTTP |

HTTP uses the log. The Rust client uses stamps, which cost the node nothing. A client can then backdate its own
message by ten minutes, which cursors must survive anyway for nodes with slow clocks.

**The table.** An entry is 22 bytes: a 64-bit hash of user, topic and key, a 32-bit time offset, a 32-bit digest of
the payload, and three 16-bit indexes of stores. Generations of at most 229,376 entries fill their hash tables exactly
and are dropped whole, so there is no queue for expiry and no large rehash. That computes to 26 bytes a key, 79 MB at
5,000 a second. A 16-bit digest would have saved 7 MB, but one reused key in 65,536 would then be acknowledged for a
payload that was never stored. A full table refuses new keys, since forgetting old ones would break the promise silently.

**Races.** A retry of an unacknowledged key is logged again and waits for its own sync. That one rule covers a
concurrent retry, a failed write and a restart, with no state for "being written".

**What is left.** A retry through another node is another message, because the origin is part of the record.
Emptying the data folder forgets the keys.

## A key whose stamp was wild

A key that was stamped by a wrong clock must get a new stamp once the clock is right, or its retries fail for ten minutes. The first
rule gave it one after the keepers had refused the old. The outside check then found 15 doubled messages in one run: a store with a
wild clock is one of its own keepers, accepted its own record, and repair spread it.

"Every keeper refused" was not known, since a publish ends at the refusal that makes it hopeless. So the origin now refuses before it
sends, if its neighbours' clocks disagree with its own, and a try that never left does not count. The log records that too, since a restart forgot it.

**Whose clocks, and how fresh.** A neighbour's clock was read only at the greeting. Three patches followed from that: half of the newest five links could outvote the rest, a link was
made again every 2 s, and peers that had once agreed stayed witnesses. Seeds 303338 and 305757 still refused a sound node's publish 45 s after the last wrong clock: it had greeted
stores in a wild moment, and nothing looked again until a user asked. Now a node announces its own steps, which costs nothing while clocks are steady, and the three patches are gone.
Half of the linked stores must agree. Letting one suffice had failed the outside check, where three wild stores vouched for each other.

**A try that did leave** got `400` for good. The options were weighed on paper.

| option | why not |
|---|---|
| keepers take any time from a retry | anybody could pin a message to the top of a topic for 30 days |
| keepers take a time that suited them within the last ten minutes | if only one was wild, the message stays on one disk, unacknowledged, and still appears |
| the new message names the old, and readers hide that | every reader and cursor would have to know |
| **a keeper refuses a time only after looking for the message; the origin asks all five** | Chosen. One that holds it names it to the homes, and the next retry is acknowledged, with its wild date. If all five lack it, the key gets a new stamp. |

Chapters then made such a key stick again, in the outside check: the try lay in a chapter that a wild planner had named, and that had closed. The origin now asks each chapter
that covers the time. A closed one cannot acknowledge, so the home also takes a time for which it holds a pointer that is itself wild.

A restart used to judge keys' ages by the wall clock, so a step across it forgot them. Counting a gap that would outdate every key as no time was not enough: files from earlier steps
hid the gap, and a retry was a second message, as a try at breaking that fix showed. Files are now ordered and aged by the node's running time, which their names carry. The cost is that a key also outlives any stop, by up to 10 minutes of running.
Test: `keys_outlast_any_walk_of_restarts_and_steps_for_their_window`.

What is left: while a keeper is away, such a retry gets `503`.

## A relay could void a try

Refusals are not signed, so relays that said "all five refuse its time" gave a stored message a new stamp, and so doubled it. Now the origin also fetches the message from
all five, whose answers no relay can forge, and calls the try void only if each lacks it. That costs one round trip on this rare path. The test is `no_relay_can_void_a_wild_try_that_keepers_took`.
