# Catching up after a burst

**Problem.** 80 simulated nodes on four slow machines get eight times their load for 10 s. No machine may be 100 ms behind 3 s later, and one was after 14.3 s.

**Wrong guess.** We expected a storm that fed itself, from the gate's new floor or from streams that moved. A count of frames by the second showed none: lateness was gone after 4 s.

## Two causes

**One long turn.** At 14.1 s a relay passed on one page of 118 packets, which with its arrival held that core for over 100 ms. In another seed a store sent 140 packets of deliveries in one turn. A turn's reading was bounded, and its sending was not.

**Deliveries that were put off.** A machine that is behind merges them for 2 to 4 s. The slowest is about 80% busy without any burst, so it needs as long again to send them.

## What we tried

Seconds until the last machine caught up, and the publishes refused of about 2,000. Runs repeat exactly, but any change shifts a result by up to half a second.

| | seed 17 | seed 4 | seed 18 |
|---|---|---|---|
| before | 14.3, 88 | 6.0, 43 | 6.0, 42 |
| **a turn sends 16 kB, and a quarter more while more waits** | 3.3, 81 | 2.9, 47 | 6.5, 35 |
| 8 kB, and an eighth more | 3.5, 109 | 2.9, 14 | 6.3, 26 |
| 16 kB, and merging ends at 4 kB instead of 12 | 3.5, 108 | 2.8, 57 | 6.6, 52 |
| 16 kB, and merging lasts 1 s at most | 4.0, 78 | 3.0, 54 | 7.5, 75 |
| 16 kB, and twice the merging, from a backlog of 30 ms | 3.0, 79 | 2.3, 42 | 6.0, 35 |
| **16 kB, and a quick home sends a page's records** | 2.8, 111 | 2.3, 48 | 6.5, 40 |

More merging made the median delivery 11 to 28% later, so we left it. The quantum grows so that a lasting overload still shows as a wait for the CPU, and caps no rate. Nodes with several cores have none.

The next rows build on the last. They also had a memory of slow neighbours, which has since been taken out.

| | seed 17 | seed 2 | seed 3 |
|---|---|---|---|
| as above | 3.2, 97 | 3.0, 53 | 3.4, 96 |
| a quick home even if it needs a relay | 3.4, 106 | 3.0, 49 | 2.5, 113 |
| five times the merging above 100 ms | 3.7, 80 | 3.9, 26 | 1.8, 45 |
| both | 2.9, 115 | 3.3, 25 | 1.9, 26 |
| **a load is usual only after 8 s without a queue** | 2.3, 180 | 2.6, 64 | 1.8, 127 |

The burst takes seconds to build its queue, and by then [the gate's floor](slow-is-not-overloaded.md) had learned much of it. That row also gave 1.0, 2.5 and 1.2 s for seeds 1, 4 and 5.
Without that memory, seeds 17, 2 and 4 give 2.4, 2.7 and 2.2 s.

**Cost.** Up to 4% more of such a run's publishes are refused. None of this was measured on real processes.

**Still open.** Seed 18 takes 6.3 s. Two stores of its slowest machine feed 42 of the busiest topic's 57 streams, and nothing moves a crowd off a store that is short of CPU.
