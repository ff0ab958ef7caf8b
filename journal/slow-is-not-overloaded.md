# Slow is not overloaded

**Problem.** While another device filled a home's uplink, its node refused 30 of 80 requests as too many, though they came at under three a second. The gate saw late round trips,
cut its limit to one request under way, and refused whatever then waited 500 ms. Sending less shortened nothing.

The gate had a floor for a load that had not risen, and it failed in three ways:

- It was a number of requests under way, a quarter above the mean. Four at once did not fit, nor did a few that waited for one slow keeper.
- One half second of more than the usual load ended it for as long as the queue stood. Random arrivals soon bring one: of a steady 20 requests a second, 53% were refused at 300 ms of lateness, and 80% at 1.2 s.
- A node that had been idle had none.

**Wrong guess.** We expected a long path and a slow sync to do the same. At 1.2 s neither refused anything, since neither is reported as a queue. The tests keep both cases.

## Options

| option | |
|---|---|
| cut the load for a moment, and take what delay remains as the path's | Reasoned. Where many origins share a queue, each finds that its own cut changes nothing, and all then ignore a true overload. |
| a least limit of 8 or 16 | Reasoned. Every flooding origin would keep that many under way, and what passes still falls as the delay grows. |
| **a floor that is a rate** | Chosen. A flood has emptied the bucket before the strain begins, so it gains two requests a second at most. |

The rate is two a second, plus five quarters of the usual load. What counts as usual is a real trade-off. These are 80 simulated nodes on four slow machines, with eight times the load for 10 s.
Each cell has the publishes refused, of about 2,000, and the seconds until the last machine caught up. Runs repeat exactly.

| the usual load | seed 17 | seed 4 | seed 2 |
|---|---|---|---|
| (the old gate) | 195, 1.7 | 96, 6.0 | 29, 2.8 |
| is not counted | 193, 2.3 | 104, 2.2 | |
| follows what is served, over 4 s | 27, 3.5 | 8, 6.2 | 2, 2.8 |
| follows it over 64 s beside a queue of 50 ms, and any refusal cuts it | 143, 2.5 | 59, 6.2 | 1, 2.5 |
| **the same, but only refusing a third cuts it** | 104, 2.8 | 26, 6.3 | 1, 2.9 |
| the same, from a queue of 25 ms | 122, 2.8 | 35, 6.3 | 5, 3.0 |

The second row, with bursts of 24, is the light floor by itself. The third takes a burst for the usual load, and fails the test that allows 3 s. The fourth has a cliff: a stall of 1.2 s at the onset
caused a few refusals, each lowered the floor, and a steady load lost 68%. Over six seeds the chosen rule refuses 232 where the old gate refused 483, and catches up 0.25 s later on average.

## What it gains and costs

The rows marked * had the last row's 25 ms.

| | before | after |
|---|---|---|
| real nodes beside an upload: refused of 80 | 30 | 0, 0 and 0 |
| simulated light chat, 300 ms late: refused of 160 | 76 | 0 |
| one of eight machines drowned, three seeds*: publishes refused of 2,000 | 233, 238, 327 | 218, 204, 313 |
| the same: pages refused of 2,000 | 345, 238, 305 | 290, 170, 265 |
| floods of 2, 5 and 20 times the capacity*: served in 8 s | 6,654, 6,891, 6,752 | 6,593, 6,968, 6,647 |
| 16 times the load for 30 s, three seeds*: publishes refused | 43%, 45%, 48% | 45%, 42%, 45% |
| the same: median publish, s | 1.3, 1.3, 2.3 | 2.4, 1.6, 1.9 |
| the same: caught up after, s | over 15, 1.5, over 15 | over 15, 6.7, over 15 |
| eight imitated machines at the realistic load*: publish p99, ms | 175 | 312 and 184 |
| the same: packets a publish | 114 | 113 and 114 |

The 312 ms came while builds ran on other cores, and we did not trace it.

So a true overload by many light origins now makes longer queues. Beside a drowned machine most refusals remain: they are of that machine's own users, or of groups with three keepers there.

**Still open.** A load of over two requests a second that begins only under a foreign queue is cut, since nothing tells it from the cause.

## The finer rules

So a strained gate still passes two requests a second, in bursts of 32, and a quarter more than the load that it carried before the queue. That second part fades if the overload proves real.
A request that is late on a link with over 100 ms of slowness counts as shed, and uses up a strained gate's burst. A load that has not risen is spared that up to a slowness of 1 s.

Publishes of 4 KiB or more also share a window of bytes, which holds what the line has been seen to carry in a lone publish's time and 400 ms more. So on a slow line they take turns, by user.
One that takes twice as long as the last to other keepers would explain holds up only its own group. A smaller publish waits only for earlier ones of its connection and topic.
Reads likewise ask for fewer bytes at once after a late round.

**Streams get no such floor for work in vain** (`client/errands/restraint.rs`). Their reads and watchers draw on a budget when they fail under load, or meet a queue of 400 ms. Once it is spent, a node begins one in ten seconds, and refuses the rest itself. Any that succeed sooner refill it.

A WebSocket whose publishes are refused at the gate is read only ten times a second, and its excess is refused before it is signed. Each [user has a rate](../docs/api.md#users-and-limits) too.

On a slow line that is not declared in `uplink`, the queue is outside the node. The two lower classes then give way by watching their round trips, down to 12 kB a second for each link.
