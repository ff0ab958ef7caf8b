# With a clock 3 s slow, every reply stood before its question

**Cause.** History is in the order of stamps, and a node stamped by its own clock alone. The clients followed what they had read, but only for one second.

| option | why not |
|---|---|
| Hold a message back until the node's clock has passed it. | Every delivery on the slow node is 3 s late. |
| One clock for the node that follows all it has shown, and greets its clients with that. | It needs no change in clients. But one user's fast stamps would spread to every topic, and from there to every node. |
| Raise a client's stamp at the node. | A retry after a restart would get another time, and so be a second message. |
| Hold the acknowledgement until the clock has passed the stamp. | One fast clock in a busy topic would make each publish there take seconds. |
| **Follow each topic by itself, up to 10 s ahead of the node's own clock.** | Chosen. |

These were weighed on paper. A message that is further ahead is ignored, and not cut to the bound: a reply would stand before it either way.
The bound counts from the node's own clock, so a chain of replies cannot stretch it.

A client that sends stamps follows by itself, up to 8 s, and the node takes a stamp up to 2 s past the topic's time. It never changes one.

**Cost.** While a topic's time is ahead, a sender can lose its order by going on through a client that sends stamps and has not read that topic. A node that crashes forgets the topic's time, and for those seconds refuses a retry that is stamped by it.

## A sender's order, tested

Those costs were known only from reading, and at first a clean restart had them too. Tests over the fake core, with a message 7 s ahead, showed each of them.

| after an acknowledged message | what happened | now |
|---|---|---|
| a clean restart, and the next message | It stood first. | Mended. |
| a clean restart, and a stamped retry | It was refused as `invalid`. | Mended. |
| a crash, and the next message | It stood first. | Mended, [below](#the-two-that-were-left). |
| the next message through a new client that sends stamps | It stood first. | Mended, below. |

A node that stops now saves the times that are still ahead, and takes them up under the same bound of 10 s. With none ahead it writes nothing. Both mended tests fail without the save. The crash is a stop whose file is put back as it was.

| option for the rest, on paper | why not |
|---|---|
| Hold the acknowledgement until the clock has passed the stamp. | It alone mends both. But a publish could take over the 10 s in which it must be answered. And a client's stamps move the topic's time too, by 2 s each, so any user could slow a topic. |
| Sync a bound on the stamps before acknowledging, and wait for it at the start. | It mends the crash, but makes publishes with no key wait for the disk. |
| Refuse a stamp that lies before its user's last. | It may be a retry, or come from the user's other device. |
| Let a client ask for the topic's time before its first stamp there. | It needs a new request, a round trip, and a change in each client. A sender that takes turns between two clients would need it every time. |

## The two that were left

Each option above charged every publish. But only a receipt that leaves **while its time is still ahead** can be overtaken, and with clocks that agree there are none. So both fixes hang on that moment.

**The crash.** Such a receipt waits until the topics' times are on disk, or until its time has passed, whichever comes first. A disk that is full or hangs so costs time, and no order. Receipts share a save, and one that is under 10 ms ahead just waits.
The file was already there for a clean stop. Reading each topic's last message from its keepers after a start would need no file, but a read before each topic's first publish, just when a crowd returns.

**The other client.** The node cannot tell a first try from a retry, which is why it could not refuse one. The client can, and now says so. A first try that lies before such a receipt is refused with the topic's time, and stamped again.

| detail | what would happen without it |
|---|---|
| The first tries behind a refused one are refused too, until it comes again. | A burst that straddles the receipt's time loses its head and keeps its tail. |
| A publish is told once, and then goes unchecked. | In a busy topic whose time stays ahead, a far client is always behind again. |
| A publish that a later one has passed is no first try. | A throttled message would be stamped after its successor. |
| The bound is the last such receipt, not the topic's time. | Clients' own stamps are a little ahead, so busy topics would refuse all day. |
| The node remembers it for 10 minutes. | A stamp that was made before that time passed, and arrives after it, would get through. |

Raising the stamp at the node, and keeping the old one as a key, was weighed again. It saves the round trip, but `onStamp` would give a wrong time, and a throttled message would again pass its successor.

On the way: a stamp 10 to 12 s ahead was taken, but did not move the topic's time. Its receipt now does.

**What has no fix at this price.** If the answer to that first try is lost with its connection, the client cannot know that nothing was stored. It must keep the stamp, or risk a second message, and the retry then stands first.
Any client that stamps without first hearing from the node has this case. It takes a fast clock, a change of client within 10 s, and a break within one round trip. Ending it costs every publish a round trip to the node,
or every receipt in that topic up to 10 s. A publish with a key and no stamp does not have it, since the node picks its time.
