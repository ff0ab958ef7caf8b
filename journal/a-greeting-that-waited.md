# A greeting that waited put a client's messages before earlier ones

**Found by** a tester of the clients, with no fault.

**How it showed.** A program published over HTTP, waited for the receipt, and then published through the TypeScript client. While it was busy for 4 s between pairs, 5 of 8 pairs were swapped in history.

**Cause.** Both clients took each greeting as current when they read it. One that had waited set their stamps back by that wait.

**Fix.** The clients keep two bounds on the node's clock. Any greeting gives the lower, and one that they asked for the upper. They ask after each greeting that comes unasked. A stamp is the upper bound,
and `publish` returns once the lower has passed it, so the stamp lies within the call. The binary form had no way to ask, and an unknown request ends an older node's connection, so it asks by a ping.

**Wrong at first.** A greeting that was behind counted if the one before it agreed. A tester of that fix ran a job on a fixed timer, which made every greeting wait equally long.
Then stamps went by the quickest greeting alone, which left them behind by its delay, and this page said that only the node could stamp exactly. A tester of the bounds found that they widened without end against a released node, which cannot be asked.

**Tests.** `a_publish_keeps_its_order_with_others_though_every_greeting_is_slow`, and those of `clock` in both clients.

**Cost.** One more greeting in 15 s. A publish takes at least the quickest round trip and the drift allowed since, which is 6 ms. Just after reading a message from a clock that is ahead, it takes that lead, up to a second.
