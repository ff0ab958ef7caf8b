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
| a crash, and the next message | It stands first. | Open. |
| the next message through a new client that sends stamps | It stands first. | Open. |

A node that stops now saves the times that are still ahead, and takes them up under the same bound of 10 s. With none ahead it writes nothing. Both mended tests fail without the save. The open ones are expected to fail; the crash is a stop whose file is put back as it was.

| option for the rest, on paper | why not |
|---|---|
| Hold the acknowledgement until the clock has passed the stamp. | It alone mends both. But a publish could take over the 10 s in which it must be answered. And a client's stamps move the topic's time too, by 2 s each, so any user could slow a topic. |
| Sync a bound on the stamps before acknowledging, and wait for it at the start. | It mends the crash, but makes publishes with no key wait for the disk. |
| Refuse a stamp that lies before its user's last. | It may be a retry, or come from the user's other device. |
| Let a client ask for the topic's time before its first stamp there. | It needs a new request, a round trip, and a change in each client. A sender that takes turns between two clients would need it every time. |
