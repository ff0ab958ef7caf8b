# Allowances: a multiple of what is free

**Problem.** A stock relay with an invitation filled three stores of 600 MB in 2.1 s. On its own link it looks just like the
relay of an operator that runs a hundred stores, so [no rule of one link](gift-rules.md) could bound one and spare the other.
The rule also had to hold for a month at 4,000 nodes: no giver throttled, and a taker held to 20 times a mean node.

**Choice.** Leave the accounts to catch cheats, and meter bytes beside them, against the operator that the work started from.
An operator may use 16 times its share of the stores, times what is *free*, plus a gift. That is how switches share a buffer
(dynamic thresholds). One line gives four properties that had each seemed to need a mechanism: no overrun, wide limits on an
empty node, proportion on a full one, and room left for whoever comes last. It replaced the rationing of a filling disk.

| option | outcome |
|---|---|
| A fixed quota of three times the share | Reasoned: one of three operators then fills every disk, and a hot topic's keepers throttle everybody. |
| Let anybody take spare room, and limit only under contention | Reasoned: a taker gets 5% of every node, which is 200 times the mean at 4,000 nodes. The gift must shrink as 1/stores. |
| Limit at the first hop only | Reasoned: a taker's own second relay is its first hop. |
| Forgive link debt in proportion to listed stores | Reasoned: a relay's link carries many operators' work, so the relay is throttled for them. |
| Meters that decay, or leak | Reasoned: they allow twice the limit in one month, or leave half the disk unusable. Ours are sliding windows of 11 slots. |
| A tally for each operator at one chosen node | Reasoned: it alone would let an operator put all its use in one topic. But it is a tracker. |
| Paying round a circle | Built, on the same flows; below. |

## A month in compressed time

`cargo run --release -p ledgerpost-sim --example month -- workloads/harborline.toml`: 4,000 real cores form the overlay. Steady flows
then follow its links and groups in steps of 6 hours for 45 days, and each node's real allowances decide. There are 600 operators, Zipf 1.1, of which
202 run stores. It has no checkpoints, failures, repair or read cache, a taker gets whatever any node would allow, and it is one seed. A mean node
takes 1.1 GB of disk and 30 GB of traffic a month. Topics do not move today; the second column asks what would happen if they did.

| | target | as it ships | if topics moved after each GB |
|---|---|---|---|
| operators with stores that were ever throttled | none | 0 of 202; the largest takes 750 mean nodes' | 0 |
| members with none that were ever throttled | none, up to a stated use | **162 of 398, for 4.7% of their bytes; even the lightest, at 0.8 of the mean** | 52, for 0.06%; none under 1.8 |
| an endless taker's disk, traffic, in mean nodes' | 20 | 12.6, 16.3 | 12.0, 16.2 |
| ten takers together | 5% | 3.1%, 3.9% | 2.9%, 3.9% |
| colluding, against apart | 2x | 1.70x, 1.98x | 1.70x, 1.97x |
| a taker that lists stores | recovers | at once | at once |
| the first refusal for room | at 80% full | **at 16%** | none by 40%; one at 39% when takers collude |

We take both misses to have one cause, since moving topics mends them. The busiest topics outgrow their three keepers, whose gift then shrinks with what is free.

**Paying round a circle** is in commit ea5fc41, and the next removes it. It ran for 60 days, with moving topics averaged over the month, which
favours it. Its taker is counted in ledger units.

| gift, units/s a link | alone: work refused, taker | with payments: refused | givers, others throttled | taker |
|---|---|---|---|---|
| 1 | 29%, 3 | 0.09% | 24, 9 | 22 |
| 2 | 14%, 6 | 0.05% | 16, 5 | 30 |
| 4 | 4.8%, 11 | under 0.01% | 6, 0 | 40 |
| 8 | 2.1%, 22 | 0 | 0, 0 | 52 |

It did far better than [its first model](paying-with-credit.md), and is kinder to light members than allowances are. It also lets an operator put all its use in one
topic. But no gift tried both spared every giver and held the taker to 20. It bounds no one disk, and it needs a new protocol with payments that can fail half way.

## What we got wrong

- **Restarts.** Meters are saved when they have grown by a sixteenth of a limit. Each restart of the *keeper* gave the taker that sixteenth again: 5.5% after 30. A refusal
  now saves. A restarted store also metered nothing until its log first reported, which gave 9%.
- **Repair.** A taker that was allowed 2.8% had 5.1% of one disk, and twenty had 35%. Keepers that had not yet refused stored copies that made no quorum, and repair handed those to the keepers
  that had. An origin now asks a keeper that refused it before the others: 4.2% and 26%. We then cut the disk's pool from a quarter to a sixth. A home also pulls what
  spares took in its place, so a small store among large ones is not protected at all: 90% full in one test, where the guard against crowding alone kept it under 85%.
- **Whose credential.** Any operator can sign a credential for any node. A table of origins for the whole keeper would let a taker enrol a victim, so each link has its own.
- **Collusion.** With half a gift for guests and half for work passed on, colluders got 3.05 times the traffic, since their own relays reach every keeper. Both are now a quarter, except for streams on a shortcut.
- **Hot streams.** With each stream fixed to one relay, 174 light members were throttled even when topics moved. The run now shares a stream among a node's relays, as moving on after a refusal would.

## On real processes

Loopback, beside other heavy work, with the defaults except as stated. The first six rows are from before the gift to guests was halved.

| run | result |
|---|---|
| a taker floods three stores of 600 MB | 2.5% of each; `throttled` after 0.2 s, `over_quota` after 8.3 s; nothing more after it and a store restart |
| then one of the three floods | throttled at half the disk; the others go on |
| eight stores in four cells: one taker, then 16 | at most 3.0% of a disk, then 15.2%; no honest throttle |
| a taker reads without end | 2.0 to 2.3 GB from each store, which is 1.1% of its six days' budget |
| a freeloader begins to serve | its last refusal comes 4.3 s after its restart |
| a month and a retention of 40 s, on 50 MB stores | in four months a taker stores 1.9, 1.8, 1.8 and 1.7 MB; disks level off; a light member is never refused |
| 100 MB for a month of 50 s, and a flood | the busiest node sends 80 and 73 MB, and 19 MB in the first fifth |
| 10 sybils, and 10,000, at 1,000 requests/s | 296 requests served; 328 and 350 in two runs. In those two the machine was so loaded that only 90% and 99.5% of honest publishes were acknowledged |
| `workloads/takers.toml`: a taker and a minimal server | 0.09% of the work in the last third. With 5 GB a month in place of 2, their gifts lasted into that third, and they had 19% |

**Left open.** A relay can replay a request, and the keeper charges its origin again. A window of nonces would stop that, but an origin could then shift its own use to its relay.
