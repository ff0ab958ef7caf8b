# A full line is no refusal

**Found by** `suspects`, a model (N49, K82).

**How it showed.** An honest relay's users filled its line, which had a queue of 3 s. It failed the ratio check at 4 of 8 stores.

**Cause.** A probe crosses that queue twice, and a peer that has never served fails after four rounds. So the verdict came before any answer could.
Also, an overloaded node serves each member once in 750 ms. A request to relay spent that token at its own link's queue, and was refused at the next.

**Fix.** A failure over a link whose queues pass 400 ms is `Delayed`. It keeps the peer in doubt and on probation, but lowers no score.
Anybody can make a link slow, so that holds only for a member, and until it has taken a quarter of `opening_limit` without serving. And a token passes both queues.

**Wrong guesses.** Having the honest side stop asking would give cheats nothing, but a peer on trial falls whether it asks or not.
In the first version probes grew rare during the excuse, so a cheat took 28,210 units where 16,000 were meant. Their pace now starts anew as it ends.

**Tests.** Those of a full line in `sim/tests/sim/full_lines.rs`, `a_slow_link_excuses_a_member…` and `a_relay_with_a_queue_on_every_link…`.

**Cost.** A member that feigns a slow link gets up to 16,000 more units on it before it is judged, and again after each request that it serves. Its hard limit, probation and allowance are as before.

The tests also showed [an older fault](a-probe-outlasts-a-slow-link.md).

## A relay that reaches only one store

Such a relay takes through that store, and can pass none of its probes on. Among 24 stores it failed the check.

**Fix.** A store already gave a failing peer probes that come back to itself. A member now gets those from a score of 6, unless it refuses flatly. A cheat gains no more than by serving one request a second, which has always passed.

**Test.** `a_relay_that_reaches_only_one_store_passes_its_ratio_check`. Such probes also clear a relay on a full line whose excuse has run out (`…however_much_it_takes`).

**Left.** A neighbour that is no store has no such probe to give, so it still holds a relay that reaches no keeper.
