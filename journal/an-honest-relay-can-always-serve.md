# An honest relay can always serve

**Problem.** Two kinds of honest relay failed the ratio check. Earlier mends had added excuses, which cheats can use too. Both relays could have done the work, so now they do.

## One that reaches no store

It is in its keepers' cell, so it took each missing link for a dead keeper, and refused. Its own requests went round through other cells all the while.

| option | verdict |
|---|---|
| a probe for the prober's own cell | Reasoned: its failure says nothing of the relay, and real requests would go on failing. |
| it stops asking | Reasoned: its users would lose a service that works. |
| **a relay that reaches none of a topic's keepers passes it to another neighbour** | Chosen. For a write, the last resort is back through the asker. Probes now allow as many relays as any request. |

**Cost.** Such a relay pays a unit or two more than it earns. While a whole group is down, a request may cross four relays before it is refused, where it crossed one. A prober of 0.4.0 allows only two.

**Wrong guess.** At first it went by the keepers that the request named. A retry names only the one that is dead, so every relay passed it on, and users waited longer for their refusal.

## One on a full line with a short queue

`short_queue_fails_ratio_check` showed in three of six runs. The stores' logs had the cause: on one link, 9 to 13 probes in a row were dropped, and on the others hardly any.
That link's window was full of lost packets of the relay's own large publishes. A proof passed those that were queued, but could not leave until those in flight had been sent again, which at its share of 40 kB/s took up to 20 s.

**Fix.** The node's own publishes do not count against the window for frames that pass them, and are the last to be sent again. Such frames are still paced, and have a window's worth to themselves. The case then passed eight runs of eight, with 4 to 7 failed probes at all stores together.

**Wrong guess.** The script's header, and our first plan, said that probes were lost and needed an excuse for loss. They had never left.

**Left.** A window is at least four packets, which seven links make far more than such a line carries. So its users' large publishes still fail.
