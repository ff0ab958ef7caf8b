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
then follow its links and groups in steps of 6 hours, and each node's real allowances decide. There are 600 operators, Zipf 1.1, of which
202 run stores. Topics move by the real limit for chapters, to the emptiest of eight places. A node's first use of a topic in a lease stays at the home,
as does a glance of each page. Spares stand in for a full home. It has no checkpoints, failures, repair, hedged copies or read cache, all stores are of one size, a taker gets
whatever any node would allow, and it is one seed. A mean node takes 1.15 GB of disk and 30 GB of traffic a month.

| | target | before chapters | with them |
|---|---|---|---|
| operators with stores that were ever throttled | none | 0 of 202 | 0 of 202; the largest takes 750 mean nodes' |
| members with none that were ever throttled | none, up to a stated use | 162 of 398, even the lightest | 2 of 398, both past 3.5 times the mean's traffic |
| an endless taker's disk, traffic, in mean nodes' | 20 | 12.6, 16.3 in a later month | 16.5, 19.2 in its first; the luckiest of ten, 17.3, 20.0 |
| ten takers together | 5% | 3.1%, 3.9% | 4.0%, 4.6% |
| colluding, against apart | 2x | 1.70x, 1.98x | 1.48x, 1.96x |
| a taker that lists stores | recovers | at once | at once |
| the first publish refused for room | at 80% full | 16%, counting any one keeper's refusal | 86%, with `--store-gb 8`; the first keeper said so at 66% |
| a quarter of each operator's publishes in one channel of its own | | | none of 600 refused, with `--own-channel 0.25` |

The rows on collusion, room and own channels are from just before the gift of relaying was cut by 6%, with a glance of two messages where it is now four. The row on collusion is of days 15 to 45.

At 40,000 nodes only the disks were followed, with a store taken for full at 92%: the first publish was refused at 86%. There the busiest topic
leaves 0.6% of its bytes at home with leases of five hours, and 3.2%, or 9 GB a month, with leases of one.

The ring is uneven: as a home, a store has 0.4 to 1.5 times the mean share. So the fullest must shed even slow topics, and the limit of a chapter decides when room runs out.
These are from an earlier model, in which no write stayed at home:

| a chapter ends at | its place | the first keeper is full | the first publish is refused |
|---|---|---|---|
| 250 MB | a hash | 46% | |
| a 32nd of what is free | a hash | 63% | |
| an eighth of what is free, and a 256th of the disk or more | the emptiest of eight | 66% | 82% |
| a 32nd of what is free, and the same | the emptiest of eight | 85% | 86% |

**Paying round a circle** is in commit 30d56a0, and the next removes it. It ran for 60 days, on the same flows averaged over the month, which
favours it. Its taker is counted in ledger units.

| gift, units/s a link | alone: work refused, taker | with payments: refused | givers, others throttled | taker |
|---|---|---|---|---|
| 1 | 20%, 6 | 0.03% | 9, 5 | 26 |
| 2 | 8.9%, 9 | under 0.01% | 3, 4 | 33 |
| 4 | 4.2%, 14 | 0 | 0, 0 | 41 |
| 8 | 2.1%, 24 | 0 | 0, 0 | 53 |

It did far better than [its first model](paying-with-credit.md), and it lets an operator put all its use in one topic. But no gift tried both
spared every giver and held the taker to 20. It bounds no one disk, and it needs a new protocol with payments that can fail half way.

## One busy channel

**Problem.** At 6,000 stores an operator of one could keep 30 to 50 MB in a topic, though it may keep gigabytes in all. A node cannot know what an operator leaves unused
elsewhere, so any wider limit is one that a taker gets 6,000 times.

| option | outcome |
|---|---|
| Other stores sign away the operator's unused allowance | Reasoned: it is exact, but a node would act on others' word, and it is a payment protocol again. |
| An operator names a few topics in its listing | Reasoned: only for those with stores, and a relay must tell its store what is busy. |
| Smaller chapters for all, as the network grows | Reasoned: every page of a topic with chapters costs three reads. |
| **The home asks for small chapters when one operator's use calls for them** | Built. On 48 simulated stores a member with none wrote four times its allowance to one topic, where it had been refused before one. |

A taker can do the same to a shared topic, and would break it into more chapters than it may have. So such a chapter lasts an hour, and a chapter's own keepers ask for nothing.

## Replays

**Problem.** A relay could send the requests that it had carried again and again. In a test that was 3.3 times the origin's own use of disk within a minute.
Charging a repeat to the relay would let an origin shift its use there, so it is refused. A time in each request would stop reads from a node with a wrong clock, and one count for each origin
would stick after a restart. So the nonce is a random life and a count. Only a keeper checks it, since a relay cannot know that a count is the origin's.

## Left as it is

- **Repair.** A message that was handed to one home is copied within ten minutes, long after a flood is over, so charging the copies bounds nothing. A keeper could ask its fellows about
  a sample, and hold back the rest of the allowance until they answer. That would throttle honest bursts, and let one fellow double anybody's charge.
  For a small store among large ones, an origin could take one home's refusal as final. Then any one store could bar every member that has none from its topics. Neither was built.
- **A pace for the gift.** With default budgets a taker needs gigabytes to spend it, so it gets a large share of a short run. A pace would end that in seconds.
  But for a minute a taker looks just like any busy relay with no store, which the workloads and a first trial of the product are full of.

## What we got wrong

- **Restarts.** Meters are saved when they have grown by a sixteenth of a limit. Each restart of the *keeper* gave the taker that sixteenth again: 5.5% after 30. A refusal
  now saves. A restarted store also metered nothing until its log first reported, which gave 9%.
- **Repair.** A taker that was allowed 2.8% had 5.1% of one disk, and twenty had 35%. Keepers that had not yet refused stored copies that made no quorum, and repair handed those to the keepers
  that had. An origin now asks a keeper that refused it before the others: 4.2% and 26%. We then cut the disk's pool from a quarter to a sixth. A home also pulls what
  spares took in its place, so a small store among large ones is not protected at all: 90% full in one test, where the guard against crowding alone kept it under 85%.
- **Whose credential.** Any operator can sign a credential for any node. A table of origins for the whole keeper would let a taker enrol a victim, so each link has its own.
- **Collusion.** With half a gift for guests and half for work passed on, colluders got 3.05 times the traffic, since their own relays reach every keeper. Both are now a quarter, except for streams on a shortcut.
- **The taker's month.** We counted days 15 to 45, which hold four of its six-day gifts of traffic. The first 30 days hold five: 19.7 mean nodes, not 16.3, and 20.5 for the luckiest.
- **The home of a busy topic.** Each page read 50 messages there, for ever. At 40,000 nodes that is 760 GB in six days from a store that gives 200. No run of minutes shows it.
- **Hot streams.** With each stream fixed to one relay, 174 light members were throttled even when topics moved. The run now shares a stream among a node's relays, as moving on after a refusal would.

## On real processes

Loopback, beside other heavy work. The nodes were set up with `found`, `invite` and `join`, and have the defaults except as stated.

| run | result |
|---|---|
| a taker with two nodes floods three stores of 20 GB | 2.4% of each; `throttled` after 9 s and `over_quota` after 17 s; under 1 MB more after it and a store restart |
| it then reads without end | 2.0 GB from each, which is 1.0% of six days' traffic; `over_quota` after 34 s, with no `throttled` first |
| 16 more takers join it | 12.9% of each disk together; a giver and a light member go on |
| one of three stores of 600 MB floods through a relay | throttled at half the disk; the others go on |
| two greedy users of a member with no store | 50% and 25% of its allowance; the network still serves the node |
| a taker among seven stores of 2 GB and one of 200 MB, in four cells | at most 2.8% of a large one, and **20% of the small one**; no honest throttle |
| three months of 100 s, on 12 stores of 150 MB under 8 operators | disks level off at 29%; no giver or light member is refused; a taker has at most 2.5% of a disk; one that starts a store is not refused again |
| the same on stores of 60 MB | they fill, and a third of publishes and more are refused for room from the second month. We think that hedged copies added a third, and that pointers, which are kept half as long again at so short a retention, held on to their segments |

These are older:

| run | result |
|---|---|
| a freeloader begins to serve | its last refusal comes 4.3 s after its restart |
| 100 MB for a month of 50 s, and a flood | the busiest node sends 80 and 73 MB, and 19 MB in the first fifth |
| 10 sybils, and 10,000, at 1,000 requests/s | 296 requests served; 328 and 350 in two runs. In those two the machine was so loaded that only 90% and 99.5% of honest publishes were acknowledged |
| `workloads/takers.toml`: a taker and a minimal server | 0.09% of the work in the last third. With 5 GB a month in place of 2, their gifts lasted into that third, and they had 19% |

## The finer rules

**The gift** shrinks at each node as the network grows past about 30 stores. With 600 stores it is 33 MB at each. If it is used evenly over all nodes, it adds up to one store's disk and about half of one node's traffic.

**Inviting more operators does not multiply it.** An operator whom a founder invited is a *host*, and all the operators below it are its *guests*.
The guests share a further quarter of a gift, and four times the share of any stores that they or their host run. Each may have three quarters of what the others have left of that.

Other keepers may cover for the first one during those 8 s, so the operator's own node counts them again from the first refusal that a user hears.

Use is saved as it grows, so a restart clears nothing, and a crash under a sixteenth of a limit. It lapses by the time that the node runs. Time that it was down counts as far as its own clock and its neighbours' agree.

So a relay cannot spend another's allowance by naming it or by repeating its requests. What a node forwards for a relay, and a relay's streams for others, have a small allowance of their own at each neighbour.

The disk is charged once a message is written, even if its answer is lost. A retry of a message that the store already holds costs at most 64 bytes.

**An allowance is spread over all stores, so a busy topic moves to use it.** Among 6,000 stores, an operator of one may keep about 40 MB at each, and a member with none about 3 MB.
Once one topic has taken a third of that at its own keepers, it goes on at other stores, in [chapters](../docs/internals/chapters.md) of an eighth each. This needs ten stores or more.

It is never throttled while it uses up to **twice what the mean node does**, spread over topics as everybody's use is. At the target load that is about a million messages written in a month, and 60 GB of traffic.
One that takes all it can gets about twenty times the mean. [A model of a month](allowances.md#a-month-in-compressed-time) shows both.
