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

That stopped the clock while a network was down, which was wrong in 2 seeds of 10,000. One keeper ran on, gave
a cursor a late mark, and lost its disk. The others then went on from an earlier time, and stamped new messages behind the mark.

| option | result |
|---|---|
| jump far ahead at each cold start | reasoned only: a large step whenever a running keeper was merely cut off |
| name a keeper's life in each mark | reasoned only: repeats after every restart, and covers only the 13 s of look-back |
| add the outage by the wall clock, from the last save | one of the two seeds still failed: its store had adopted a later clock, and died before it saved |
| **also, save whenever the clock has stepped** | both pass. With wrong wall clocks as well the hole remains, in 1 of 1,500 seeds of clock, power and disk faults |

That hole was first written up as an assumption, but it can be closed. Nobody can tell how long a lost disk ran on, so the time that it
*may* run on has to be bounded. The measure is 4,000 seeds of clock, blackout, power, partition and two-disk faults, of which 4 lost a message to a cursor.

| option | result |
|---|---|
| jump only if some disk is known to be lost | reasoned only: an old disk need not be known |
| cap the marks that a lone keeper gives | reasoned only: no refusals, but a reader that works through late messages could not move on |
| a lease of 8 s, so that the jump stays inside the look-back | reasoned only: beats that are 3 s late would stop writes |
| wait for the lease to pass, in place of a jump | reasoned only: a minute without writes after every cold start |
| **each store saves a horizon a minute ahead, and stamps only before those of three keepers** | none of 8,000 seeds. To cursors the jump is just a longer outage. |

A start now often lies a minute ahead of the running clock, so a store must not put its own to use before it has heard its sources and waited 3 s.

**Choice.** A wall clock counts only when no running keeper can be heard. The arrival clock may be far from the
real time. Nothing else depends on it: expiry and history's order use wall clocks.

## A step during a publish

Parts of a network that start apart, or run apart for long, have different clocks, and the slower part steps forward when they meet. One of a
publish's three arrivals can then lie far behind the others, and a cursor that changes to that keeper starts beyond it. This was written up as an
assumption, and no trial had hit it. A scripted one did at once (`scenarios/steps.rs`), with one home that hears of the step late. The options were weighed on paper.

| option | why not |
|---|---|
| refuse writes for 3 s after each step | the slow keeper does not know of the step yet, and one lying store could stop the network again and again |
| a keeper stamps its recent publishes again after a step | the same, and it may crash first |
| a step waits for leases to run out | leases must outlast late beats, so every step stops writes for 10 s |
| the origin names the clock that it expects, in the lock | a first publish to a cell costs another round trip |
| **each proof carries its arrival, and the origin compares the three** | Chosen: nine bytes a proof, and no trust in any clock. A MAC keeps a relay from making them agree. |

The spread of three arrivals is now checked: at most 10.6 s, where 8 s was assumed. Copies had two more ways to go wrong. A spare that was ahead of all
three homes could give a mark beyond the date of a later copy, so a keeper now stamps only while three clocks are near. And a source that had
just stepped overstated its records' ages, so a reply now says which reading they were measured from.

**What is left.** A store that lies about its clock can cause steps, up to a day in all, and each holds writes up for a round of beats.

## A cap that went by the wall clock

A fellow's word could move the clock at most a day past the listener's own wall clock. A network founded with one clock two days ahead therefore ran at the cap, and each
restart jumped beyond it, where nobody could follow. Every publish was refused for good. Any cap that differs between stores splits them so. It is now one date, the year 2500, which no
wall clock can show, and two fellows can lead a store past it. A budget of steps would have bounded a liar better, but must allow decades at once all the same. Nothing but cursors uses this clock.
Two fellows could then [use it up](using-the-clock-up.md).

## The rules

Each keeper saves its horizon every minute.

| rule | effect |
|---|---|
| A keeper stamps a publish only if three keepers' horizons lie 17 s beyond it. | One that hears too few fellows for minutes refuses writes. |
| Three keepers' clocks must be known to have come within 3 s of it. | After a step, writes wait for a round trip. |
| The origin acknowledges only proofs whose [dates](../docs/internals/protocol.md#requests) agree. | A publish that a step falls across is stored again, by the new clock. |
