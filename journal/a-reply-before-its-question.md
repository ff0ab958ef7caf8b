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

**Cost.** While a topic's time is ahead, a sender can lose its order by going on through a client that sends stamps and has not read that topic. A node that restarts forgets the topic's time, and for those seconds refuses a retry that is stamped by it.
