# Keepers share one arrival clock

**Problem.** A cursor marks how far it has read each keeper's arrivals. To read a keeper that it does not
name, it starts a little before its other marks. That was meant to survive clocks minutes apart, by
comparing clocks within each answer. The simulator showed that it did not: with stores' clocks up to five
minutes wrong, forward cursors lost a message in 16 of 1,000 seeds, and streams in 17. The comparison
needs a marked keeper among those that answer, and a group of three is read from one. It also assumed that
a clock is equally wrong after a restart.

| option | result |
|---|---|
| read an unmarked keeper from 15 minutes back | reasoned only: no hole, but a quarter of an hour of repeats |
| put the reading node's wall clock in the cursor | reasoned only: the same problem between readers |
| each keeper translates marks by its offset from each fellow | reasoned only: fails for a fellow that it never met |
| fellows keep to the fastest clock among them | 2 of 1,000 seeds still lost a message, each as a store with a fast clock joined and all stepped forward |
| also, a starting store takes the clock of those that run | on a harsher mix of faults, with every clock reset at each start: 9 of 500 |
| **also, if all are starting, they go on from the last arrival** | 5 of 500 on that mix. They had another cause; with it fixed, 0 of 600 |

**Choice.** Only a new network looks at a wall clock. The arrival clock may then be far from the real time,
and stops while a whole network is down. Nothing else depends on it: expiry and history's order use wall clocks.

**What is left.** Parts of a network that start apart, or run apart for long, have different clocks, and the
slower part steps forward when they meet. A publish in flight at that moment could be missed by a cursor that
changes keepers. A store that lies about its clock can cause such a step, up to a day ahead.
