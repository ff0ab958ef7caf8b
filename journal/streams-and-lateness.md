# Streams that made a slow network slower

**Problem.** On slow machines 04958a8 acknowledged 52% to 100% of publishes, at 147 to 288 packets each. Tips took 24 packets a publish, which was the margin. Then one saturated machine made streams move and
read history, which saturated the rest.

**The rule.** Lateness may only delay or merge work. Only evidence, or a fixed budget, may add any. [The manual](../docs/internals/streams.md#when-something-is-late) has the result.

## What each change gains

These are [simulated machines](slow-machines-in-the-simulator.md) with the new transport: 320 nodes, `harborline.toml` for 25 s, and one run each, with a temporary switch. One machine of eight pays 900 µs for a packet, which is over twice what it can carry.

| turned off | packets a publish | of them pages |
|---|---|---|
| nothing | 149.9 | 25.6 |
| a busy node's patience of 8 s, for a tipped message and between checks | 165.8 | 37.1 |
| the budget for checks | 150.2 | 25.8 |
| the budget for moves | 150.0 | 25.7 |
| on a slightly earlier transport: nothing | 162.3 | 26.6 |
| all three, and the longer sweeps below | 187.9 | 42.4 |
| nothing, but the first and larger budget for checks | 165.6 | 29.8 |

So patience does most of it, and the budgets seem to matter only once that has run out. Where the slowest machine is only just full (230 µs on a usual one), or in a burst, all of them together gain nothing: 119.3 against 118.1 without, and 73.0 both ways.
None changed the share that is acknowledged.

**Tips** now wait for a frame that leaves anyway, and one covers all of a link's topics. On real processes 0.8 a publish leave alone, so they cost under 2 packets with their acknowledgements. That made the pause for each topic needless, and with it the second table of listeners.
With neither the wait nor the pause, a simulated publish takes 221 packets and not 122. A tip can now be 48 s old, and a subscriber forgets prints after 20 s. So each print has its arrival, and counts only while the marks have not left it behind.

## Real processes

`slow-machines.py`, on a host whose other cores were overloaded throughout, so that 04958a8 collapsed even at 60 µs (89%, and 238 packets). The runs are not comparable with one another, except by their packets where nothing saturates.

| | acknowledged | publish p99 | delivery p99 | packets a publish |
|---|---|---|---|---|
| the first budgets, on the old transport, twice | 66%, 59% | refused | never | 222, 278 |
| with the new transport | 100% | 294 ms | 972 ms | 106 |
| and its next step, with the smaller budget for checks | 100% | 200 ms | 784 ms | 105 |
| as it now stands | 100% | 188 ms | 688 ms | 104 |
| 175 µs, with three cores full | 96.8% | refused | 40 s | 120 |
| 175 µs with the smaller budget, and nearly all cores full | 75% | refused | 61 s | 187 |
| 175 µs as it now stands, with one core full | 99.6% | 3.4 s | 15 s | 112 |
| a burst, before and with the smaller budget | 98.2%, 98.3% | refused | 13 s, 13 s | 116, 119; 16 and 18 s to recover |

In all but the first of these the lab's sybils were locked out by a fault in its tokens, so they had too little hostile load. Both runs on the old transport, and the first two at 175 µs, ended with deliveries still missing: 1,921, 1,606, 2 and 529. Whether those came later was not checked.

**The streams alone could not end it.** On the old transport, 2,400 links ended in 40 s, and that is evidence.

## What failed

**Wrong guess: that a floor of one token in two seconds is small.** With 320 nodes it is twice what their users read. The first budgets allowed 12,000 moves in 40 s. A floor must be small against one node's own work, so a busy node now has one in 20 s, and an idle one keeps the larger.

**A budget alone let one root refuse its topics.** Of 200 streams that asked at once for a root that never starts any, 14 got past it in time. No test had shown that, and `many_streams_at_once_get_past_a_root_that_never_starts_them` does now.
A free move would have thrown away a late answer. So a stream asks one more source beside the first, and takes whichever starts.

**Built, and taken out again,** as each gained under half a packet in the table above and costs time after a real death:

- a busy node gives a sweep's keepers 3 s and not 1;
- a neighbour that has been slow is never taken for dead before its link ends;
- a busy node tries all its sources after a death once a minute, and not every 10 s.

**Larger batches gain little.** Twice the wait at the root took a burst from 73.0 to 71.2 packets, and its median delivery from 296 to 386 ms. Batching topics down to a message in 3 s took 122.2 to 120.9, and the median from 213 to 237 ms.

**Not built: credit, and a source that fills gaps.** Even in a full collapse, only 40 to 70 streams in 40 s were ended for a queue. Without one, two swept after a move. Most moves follow a root's death, and the new root has nothing in memory to fill a gap from.
A root does now fetch all that one report lists. It stopped at 64, and then every subscriber of a fast topic swept.

## What stops 75 packets

A publish has 37 subscribers here, and its deliveries take 40 packets, since nearly each has a link to itself. About 7 more are the receipts that acknowledge lone ones. Beats, tips, polls and late receipts together are 2, and their acknowledgements 2 more. The script counts 14 under subscriptions, and the other 5 were not traced.
So the rest of the streams' cost can fall only with longer waits, which the delivery p99 has no room for, or with fewer acknowledgements.

## Left as it was

`one_keeper_cannot_withhold_a_message_while_the_entry_that_passes_tips_on_is_dead` needs a beat about every 4 s to each entry, which is several times what a quiet node sends. `a_message_that_is_later_than_the_archive_reaches_ends_no_stream` needs memory without a bound.

The streams have one timer for a follower where they had six lists, one for a feed where they had two, and one table of listeners. They are about 130 lines longer all the same, mostly for the budgets.

## The finer rules

| what is late | what the node does |
|---|---|
| a source's start, by 2 to 3 s, or up to twice that on a slow link | It asks one more, and takes whichever starts first. A third costs a *move*. |
| a witness's start | The root goes live with three keepers, and the others join when they can. |
| a witness's report, by 15 s | Replacing it costs a move. |
| a message that a [tip](../docs/internals/streams.md#tips) has named | Reading history for it costs a *check*. |
| every packet of a neighbour | Taking it [for dead](../docs/internals/streams.md#when-a-source-dies) before its link ends costs a move. |

`streams/budget.rs` has the budgets of moves and of checks.
