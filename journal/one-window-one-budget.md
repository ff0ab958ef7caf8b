# One window, one grant, one budget

**Problem.** The core's overload rules were 15 files with 53 constants, counting those of retries, and each fed the others. At 5 and 20 times what a network could do, it served
two thirds and under a quarter of its best. A creditor lost a third or more of its requests to twelve debtors. They are now 9 files with 38 constants; the disk's queue is unchanged.

## Creditors first

A weight of eight for each link is no priority when the others have twelve links. Strict order alone would leave the rest unanswered, so each worse class as a whole gets 1/64.
Real processes, a store that can do 200 requests a second, twelve debtors at 100 each, default limits, single runs on a busy machine:

| | creditor at 140 a second: served | useful work | at 180: served |
|---|---|---|---|
| 0.1.0 | 54% | 84% | 44% |
| strict order | 100% | 74% | 100% |
| and grants of credit, with the new gate | 100% | 92% | 100% |

Senders used to guess their share from refusals, and so always sent some work to be refused, which other keepers had by then stored. A grant comes before the first refusal.

## The origin's window

Credit on links cannot hold a large network: 600 links with one request each are already a long queue. So the gate stays. It used to open fully in calm, and a flood had half a second
before any news came back. It is now always on, as a congestion window is.

The simulator, with 2 ms for each frame, carries about 1,000 requests a second. Served in the 8 s after the first four of a flood, three seeds. *Seen* queues are reported by each link, and *hidden* ones by none.

| step | seen, 20x | hidden, 5x | hidden, 20x |
|---|---|---|---|
| a late request gives up its place; the line is let through after 500 ms | 720 to 960 | 190 | 10 |
| it keeps its place unless its link has stalled; nobody is let through | 970 to 1,000 | 930 to 990 | 890 to 990 |
| a floor at the load before the strain | 740 to 960 | 880 to 1,000 | 860 to 990 |
| the floor is lost when the load rises; the transport reports lateness | 970 to 1,020 | 970 to 1,040 | 960 to 1,000 |

**Wrong guess.** Both rules of the first row were there so that dead nodes would hold up nobody. We had tested hidden queues only at 2x, where they did no harm. On 100 one-core machines
the stress load then fell to 8% acknowledged, against 52% before.

**Lateness.** The gate first judged hidden queues by its own requests' times. A quiet node has few, may take its first under load, and learns nothing while none ends.
The transport has each link's shortest round trip from its handshake, so its figure replaced ours.

**The floor.** On real machines the busiest origin sat on a slow one, and refused 8% of its users for a queue that its own load had not made. Steering by delay cannot see that.
A floor for everyone kept floods too high, so it holds only for a load that has not risen.

**Wrong guess.** Beside a flood of pages, a bystander lost 3% of its reads, and we took that for its gate and lengthened the line of a new strain. The refusals stayed. They were the API's
cap on one user's unanswered pages: the experiment gives the flood and the bystander the same user.

## Bystanders

The target is a p99 within 1.25 times that of a user alone. Real processes, an unoptimised build, at a load average of 45 to 110; ranges are over two runs, and the disk had one.

| flood | CPU | uplink | disk |
|---|---|---|---|
| one topic | 1.7 to 1.8 | that cap; 1.2 to 1.3 after the onset | 1.5 |
| one user | 1.0 to 1.1 | 1.1 to 1.2 | 1.3 |
| a minimal server | 1.4 to 1.5 | 1.2 to 1.3 | 1.4 |

So it is still missed, and on so busy a machine we cannot say whether it is worse than [before](overload-measured.md#nobody-starves-the-rest). Hot lanes and the disk's queue were not changed.

## The budget

Hedges that won were first refunded. Under hidden queues a spare often wins by chance, so they never ran out: 300 a second, and 76% of the best goodput. Earning a tenth, with no refund, gave 120 and 95%.

## Refusals

`Overloaded` stood for six things. A struct of cause, party and time was considered, but party and time follow from the cause once it is named finely enough. So it is still one enum, with more names.
The origin keeps each keeper's best-founded cause, and reports the hardest on the easiest way to a quorum. That one rule replaced three that guessed.
With 70 of 200 simulated nodes cut off from the rest, all 1,900 refusals named unreachable keepers.

## Not tried

**Lanes replaced by one queue at the sender.** If credit kept a receiver's queue at a few milliseconds, a fair queue at the sender would protect bystanders, and hot lanes could go. But a machine with
40 nodes pauses for longer than that at normal load, and a flood's first round trip comes before any grant.

## Credit, the budget and the disk, in detail

While a link has a standing queue, each answer grants between a quarter and five quarters of one new request, which holds the queue short. Two requests a second may always go, and the limit ends after 3 s of calm.

Work goes to the keepers that have granted credit, so one slow keeper's excess goes to a spare. If they are too few for a quorum, none is asked.

Hedges would feed an overload, so hedges and retries share one budget. A request earns a tenth of one, or nothing if it met a queue. A quiet node keeps ten.

| without budget, a request that | does this |
|---|---|
| is merely late | waits for its answer, which after 4 s counts as lost |
| a keeper has not answered for 1 s and eight times its slowness, as when its disk hangs | goes to a spare |
| was refused for load or debt | ends |
| was refused otherwise, or met a silent peer | is tried again at doubling intervals |

The disk works first come, first served, so it is handed only enough to keep it busy (`keeper/backlog.rs`). Other writes wait in a queue for each peer, and those take turns as links do.
A disk whose syncs are slow whatever they cover is handed more, until that lengthens them.
A queue refuses new publishes once its first has waited 200 ms, and a publish that has waited 1 s is refused. A disk that merely stalls refuses nothing until 32 MiB wait.

The disk is handed 32 reads at a time. The others take turns by class and link, for 2 s at most. [Storage](../docs/internals/storage.md#room) says what happens when it fills.

The user hears the cause that cost the quorum. A request is refused at once if that cause lasts, as a full disk does. For keepers that are down or catching up, it waits 8 s.
Once one request has waited in vain, later ones for those keepers are refused after two attempts, until one succeeds.
