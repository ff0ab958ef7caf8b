# Lateness makes no work

**Problem.** On 50 one-core machines 04958a8 acknowledged 88% and 93% of the realistic load, with twice the packets of the release before. One busy machine was sent everything
again, taken for dead and redialed, and that work made the others busy.

**Rule.** Lateness may only delay or merge work. Only evidence, or a fixed budget, may add any. This entry covers links and requests.

## Knowing that a peer is slow

Most links carry a packet every few seconds. A link forgot its own delay after 2 s, and was then judged by the middle neighbour's.

| option | |
|---|---|
| the mean of all neighbours again | reasoned: [one peer then makes a node late](one-slow-peer.md), and 4ed7657 collapses too |
| remember each link's samples for longer | kept, but one sample in seconds says little |
| **the peer states its backlog in each acknowledgement** | one byte. It measures that on all its packets, and a lie changes only its own link |

## What each change gains

[Simulated](slow-machines-in-the-simulator.md): 320 nodes on eight machines for 25 s, one run each, with only that change switched off. A packet costs 115, 175 or 300 µs on the usual machine,
and twice that on the slowest. *One drowned* gives the slowest 900 µs, about twice the work that it can do. The streams changed meanwhile, so compare only within a row.

| change | load | without | with |
|---|---|---|---|
| the stated backlog | one drowned | 237 packets a publish, 27 of them handshakes | 214, and 10 |
| acknowledgements eight times as late on a busy link | 115 | 150 packets | 138 |
| deliveries merge for longer on a busy link | sixfold burst | 95.6% acknowledged, caught up after 3.9 s | 97.7%, 2.6 s |
| | 300 | 121 packets | 115 |
| receipts wait for the acknowledgement | 175 | 115.0 packets | 112.4 |
| the quicker entry is preferred | 175 | p99 316 ms | 293 |
| second copies go on up to a backlog of 200 ms, not 12 | 175 | p99 316 ms, 115 packets | 266, and 118 |
| a far slower keeper is passed over | one drowned | 158 packets | 155 |
| slowness halves in 16 s, not 4 | one drowned | 153 packets | 144. It is 8 s, as a peer that was slow is found dead later for that long |
| hedges wait for the link's slowness, and a late request is not retried without budget | 300 | 117 packets | 115 |
| a resend that crossed its answer brings no second one | 300 | 114.7 packets | 114.8: nothing, once few resends are in vain |

A small network then took 3.3 s to catch up after a burst. Merging for eight times the backlog and up to 4 s, in place of four times and 1 s, took four seeds from 3.3, 8.2, 1.1 and 1.5 s
to 2.0, 5.0, 0.5 and 1.2. It now begins at 50 ms, to spare a machine that is only busy. So one seed in four still misses 3 s; never passing a keeper over made that 2.4 s, but refused a fifth more.
Some of those runs had reads refused long after the burst. With an idle gate's pressure fading, none of four did.

## Real processes

Eight imitated machines, with the changes to the streams too. The runs are of successive builds, and those marked * had too little load from sybils.

| | acknowledged | packets a publish | publish p99, ms | delivery p99, ms |
|---|---|---|---|---|
| by default | 100% four times | 99*, 105, 103, 106 | 237*, 252, 253, 222 | 972*, 936, 848, 1,120 |
| the same, with lazy acknowledgements only from 48 ms, and copies from busy nodes | 100% | 113* | 243* | 616* |
| 175 µs a packet | 99.15%*, 99.88%*, 99.91% | 121*, 106*, 113 | 4,160*, 680*, 1,168 | 15,680*, 4,832*, 9,152 |

A burst was over after 4 s* and 2 s.

**What stops the rest.** At 175 µs the slowest machine is 95 to 100% busy, and a ninth of the publishes start there, so only fewer packets can bring the p99 to 200 ms. Deliveries take 40 packets and
what confirms them nearly 30, as most travel alone. Acknowledging three times later still saved 4, and a lost delivery then waits as much longer.
Beside a drowned machine the others refuse 3% of their publishes, and all packets grow by a quarter. About one group in a hundred has three keepers there, and quiet links that never heard of its backlog still end after 2 s.
That was only simulated: real processes at that cost did not start in the script's 150 s.

[A later entry](who-shows-a-loss.md) has the floors, and replaces the lazy acknowledgements and the rule for copies.

## Tried and dropped

| | |
|---|---|
| a budget for resends: 32, two a second, and a quarter of one for each acknowledged segment | It never ran out, even beside a drowned machine: the run was the same to the packet. Each node sends few, and it is the many nodes that add up. Backoff on each link is the limit. |
| passing keepers over from 10 ms of slowness, with a stronger preference among entries | The p99 rose from about 390 to 498 ms, and packets by some 7. Copies on spares must be reported and carried home. |
| deleting the voices | Not run. Only they show that the node's own line is full. They no longer decide alone who is silent, and the 10 s of *strain* are gone. |
| taking the peer's backlog out of the node's lateness; twelve voices of one family, not three | Within the noise. |
| redials that back off to 4 s, and pauses that double | 151 packets against 149, for a slower heal. |
| 8 s of silence for every link | With the last row, 137 against 144 beside a drowned machine. It would slow every failover. |
| second copies from a busy node too | Real processes: a p99 of 243 ms against 237. |

Dials, hellos, vetting and probes keep their own limits. A dial that only a meeting can settle still needs no token, because checkpoints must agree within 10 s.
Once slow peers kept their links, handshakes fell from about 25 packets a publish to under one.

## Wrong guesses

- Merging deliveries and preferring the quicker entry both gained nothing beside a drowned machine, and were deleted. They came back when a burst and a machine at 90% were tried.
- Hedges first had no exception at all. A hung disk then used the budget up, as its node still acknowledges packets, and trial seed 38004253 refused a publish beside that one fault.
  A second without an answer, beyond all that slowness explains, now counts as evidence.
- Second copies to a busy peer looked like waste. But its timeouts are long, so a lost packet sets the p99.
- Each family's share first held a quarter of the hedges back even in a network of one family. One seed in 160 of `keepers_that_fail_in_the_middle_of_a_backlog…` then repeated a whole backlog, against none without.
  That may well be chance: the cause was not found.

## A gate that opened itself

`a_saturated_network_keeps_working…` failed now and then at twenty times the capacity, with 80% of the goodput. Counts for each node showed one store a second behind, while its gate felt no
pressure and had a limit of 190. Work that its own queue refused was counted as work that had met no queue, and raised the limit. Counted as shed, the worst of ten seeds
went from 5,855 served to 6,159, and that store's seed to 6,715. The test asks for 5,760.

## A dial that found nobody

Only a dial's first attempt tried large packets, so a link to a node that started a moment later kept small ones. Trying both sizes in every attempt made seven calls to a dead or drowned peer, where there were four.
Now there are five.
