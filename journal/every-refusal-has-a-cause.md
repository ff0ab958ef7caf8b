# Every refusal has a cause

**Problem.** Among 40,000 real nodes, one store refused an honest node that had been cut off 11 times, and its account showed no cause. `status` also counted refusals that nothing explained.

**Why there was no cause.** An account's totals grew in three places, and only one noted why. The other two were an operator's allowance, and a blamed peer that met a queue.
A relay also counted a throttle where it told its asker only that it was busy. And `refusals_sent` was counted in three places, which left out all that followed a request's admission.

**Now.** One function adds to an account's totals, and it takes what was run into: the price, the queue, or the allowance with its use and limit. A member's first refusal for debt in a minute is logged.
The core counts refusals by cause where they leave it, to a user or onto a link. That replaced nine increments with three.

## The eleven

That run's folders are gone, so this is an inference. A hold or a limit would have left a cause. Blame needs a failed audit, a forgery, flat refusals or earlier holds, and then a queue at each of the 11. That leaves the allowance.

Among 6,000 stores, an operator with none may read 8 MB of history from each in six days, and receive 600 MB live. A stream that had been cut off read its gap as history.
The busiest topic makes 1 MB in 14 s, and an overloaded machine reads parts of a gap several times. Two minutes of outage in six days would do it with no repeats at all.

| trial in the simulator | refusals for an allowance |
|---|---|
| the busiest topic, a cut of 14 s, overloaded machines, 8.3 MB from each store; one seed, 12 or so subscribers cut off | none seen on direct links. The real run had one among 4,000 nodes. |
| a gap of 4.8 MB, with 1 MB from each store and 12 MB live | 306 before, and none now |

| option | verdict |
|---|---|
| a larger gift of history | Reasoned: it is multiplied by 6,000 stores. |
| draw on the allowance for relaying once that for history is spent | Reasoned: whoever pages through old messages would then lose their streams too. |
| the asker marks a read as a catch-up | Reasoned: a change of the wire, and no more true than what the question shows. |
| **reading on from a place of the last hour counts as live messages do** | Chosen. The same bytes cost the same, whether they came live or late. |

**Cost.** A taker can phrase its reads so, and take more from one store. But each byte crosses one of its own links, where it already counts against that same allowance, so its total does not grow.
A node that was away for over an hour still reads its gap as history.

**Tests.** The last two in `sim/tests/sim/takers.rs`, and `a_peer_that_is_refused_for_its_standing_under_overload_shows_why`.
