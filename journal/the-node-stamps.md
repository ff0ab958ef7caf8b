# The node stamps, and no try is called void

**Problem.** Five open bugs had one cause: a message's time was chosen where it could not be known, or changed at a retry. Clients reckoned the node's clock from greetings that may have waited,
and a topic's time from what they had read. Each patch had added a bound or a renewal. Keepers kept lists of voided tries and absent disks so that a key could get a second time, and a lost disk still doubled a message.

## Numbers

| option | verdict |
|---|---|
| a random key for each publish, which nodes of 0.4.0 take | On paper. A key costs 40 B for ten minutes, so `max_keys` would stop a client at 6,600 a second. And a publish that is throttled gets a later time than the one behind it. Python has one call under way in each thread, so it keeps its keys. |
| the client asks the node for each stamp | A round trip more. Built for the TypeScript client's `onStamp`, which promises the stamp before the try. The chat page uses it. |
| Kafka's sequence for each producer and topic, with no gaps | On paper. A cancelled or refused publish leaves a gap, and one-message topics would each hold an entry. |
| **one sequence for each client, in which a publish names its predecessor and the lowest open number** | Chosen. The node holds only what is under way, and the floor refuses a delayed try whose time is forgotten. |

The node saves a time, and not the bytes: those follow from the time, the number and the payload. Rows share the keys' file and its grouped sync.

**An unknown number** means that no try has left, but only if the log is whole. A stamp survived the loss of the data folder, so numbers would have doubled where stamps did not.
The age of the first try was the first idea, but needs a clock again, and refuses after any long stop. So a retry names the *run* that it first went to, and the node lists its runs beside the log.

**A backup from within a run** lists that run, and lacks its later rows. On real nodes its restore doubled a retry (`numbered_retry_doubles_after_restore`), and most backups are taken so.
The list now names its own file's birth and that of the log's open file, and is made anew with each of those: one more sync in 30 s. Its own birth alone would miss `rsync`, which leaves an unchanged file in place.
Comparing each file's two times of change needs no write, but a link or a change of owner looks the same. A disk that is rolled back whole has the bytes of a power cut, and stays open. Only the keepers could tell, by a search for the number's salt.

**What a second reader found.** A full table refused the publish whose floor would have freed it, for ten minutes. A number's time for retries began at a try that never left, and its client's at the first that did.
A publish that never left got a new time after a step forward of over 15 minutes, and so passed its successor. Through a node of 0.4.0, whose greetings ignore the topic, the TypeScript client gave three messages one time: the test of that had been deleted with the clock.

**What a model found.** A seeded test of the TypeScript outbox swapped messages 64 and 65: one kept its old stamp after its request for a new one was lost. Its first design sent such messages one at a time, which the page's tests of two tabs do not allow.

**Cost.** Three stores and a relay on four cores, with a shared disk that builds kept busy, in a debug build. 20 text connections sent 250 B to 500 Zipf topics, for 6 s a run. Stamps as first tries, which the clients sent before, alternated with numbers on one program.

| rate | | p50, ms | p99, ms | origin's CPU, µs | all nodes' CPU, µs |
|---|---|---|---|---|---|
| 100/s | stamps | 7.8, 4.3, 5.7 | 24, 17, 23 | 1,226, 1,063, 1,250 | 3,647, 3,192, 3,693 |
| | numbers | 6.1, 7.2, 9.3 | 23, 18, 32 | 1,429, 1,447, 1,723 | 3,626, 3,647, 4,305 |
| 4,000/s | stamps | 7.4, 8.0, 13.6 | 25, 35, 44 | 213, 195, 192 | 499, 451, 429 |
| | numbers | 10.9, 18.9, 24.7 | 90, 60, 86 | 218, 223, 214 | 454, 439, 413 |

So a publish waits for two syncs in a row where it waited for one, and on that disk the p99 doubled at the higher rate. No packet is added. A node with a full disk no longer takes the clients' publishes.
The bench still sends stamps unless `numbered` is set. It was not run with that.

**Not built.** One signature for a batch. A message's id covers its place in the batch's tree, so the row must then hold the hashes of that tree's leaves. Rows are 36 B a publish, kept for ten minutes and read at each start.

## No void

A try that has left keeps its time. If all keepers refuse that, so does the origin, and it says that a new message may appear twice. `voided.rs`, `away.rs` and the origin's second round of questions are gone.
A try that never left still gives its wild time up, now after any refusal that the core reports no try for, where only a refusal for the node's own clock counted.

Origins of 0.4.0 still call tries void. So every fetch says that a disk may be away, and every standing names one. They then refuse too.

**Cost.** Such a key is refused for ten minutes, in a calm network too. It takes a try that left while most clocks were wrong, or just as the origin's was put right.

## Rooms

The name that a keyed message was signed with is saved before it leaves, so a retry after a rename and a restart is the same message. That is one more row in a send's transaction, and a deletion later.
A first time that is far ahead of the clock is tried, and given up only if the keepers refuse it. A room knows its messages by their own ids, so that doubles nothing.
