# A greeting that waited put a client's messages before earlier ones

**Found by** a tester of the clients, with no fault.

**How it showed.** A program published over HTTP, waited for the receipt, and then published through the TypeScript client. While it was busy for 4 s between pairs, 5 of 8 pairs were swapped in history.

**Cause.** Both clients took each greeting as current when they read it. One that had waited set their stamps back by that wait, until the next.

**Fix.** A greeting that is behind counts only as far as two clocks may have drifted, half a millisecond a second, or after a refusal.

**Wrong at first.** It counted if the one before it agreed. A tester of that fix ran a job on a fixed timer, which made every greeting wait equally long.

**Tests.** `a_greeting_that_waited_sets_nothing_back…`, in both clients.

**Cost.** After a node's clock is set back by under 2 s, its clients stay ahead for up to an hour.

**What is left.** A stamp is still behind by the quickest greeting's delay. If that is longer than a publish and its answer take, as when the first greeting waited or all do for long, the swap remains (`a_first_greeting_that_waited…`).
One client alone keeps its order. Only the node could stamp exactly, and a retry would then be another message.
