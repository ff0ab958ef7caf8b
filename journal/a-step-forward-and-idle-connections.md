# A step forward swapped a waiting sender's messages

**Found by** a tester of the clients.

**How it showed.** A node's slow clock was stepped forward by 5 s. A user published over HTTP, waited, and published through a client that was already connected. History had the second message first.

**Cause.** A connection looked for a step only when it had something to write, so an idle one's client stamped by the old time for up to 15 s. A step of under a second was never announced.

**Fix.** Every publish and every write looks for a step of over 5 ms, and one that finds it wakes all connections to greet their clients. So the greeting leaves before the receipt of anything with the new time.

**Test.** `a_waiting_sender_keeps_its_order_after_a_step_forward`, on real nodes.

**Cost.** Two readings of the clock for each publish.

**What is left.** The greeting and the receipt travel on two connections. If the first is slower by more than the publish takes, the client still stamps by the old time.
