# Seeds that still fail

**Found by** the random trials: seeds 3000000 to 3003999 on e089ff1, of which seven fail. None is traced or mended, and none has been shown with real processes.

| seed | breach | its faults |
|---|---|---|
| 3001308 | a page lacks a message that was acknowledged 5 s before | a partition of three nodes, 5% loss, chapters of 500 bytes |
| 3002290 | a store gives a copy an hour, and owes it 30 days | it joins, is emptied, and several clocks are 15,000 days behind |
| 3001773 | `expired` in vain | |
| 3001485, 3003268 | a page is refused as unreachable beside enough sound stores | |
| 3001791, 3003817 | an operator is needed though no copy could be lost | in the first, two stores die 18 s apart, and a third loses power |

**Tests.** The first seed of each row is a test in `sim/tests/sim/trials.rs`, expected to fail. A seed replays only until the core changes, so script each case on e089ff1 before changing it.
