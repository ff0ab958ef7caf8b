# Silence ends a generation, and a node that is cut off spares its links

**Problem.** Among 40,000 real nodes, a cut of 14 s cost the others 4.4% of their publishes, mostly after the heal.
The simulator shows it with the real transport: 800 nodes with 165 links each on 20 machines, of which two are cut off for 14 s. Counting frames and packets for each side, every 2 s, gave four causes.

| cause | how it showed | remedy |
|---|---|---|
| The cut-off nodes try link after link. | They lost 7,500 links by the heal. The others lost 4,500. | A node whose sampled links are silent spares the rest. It now loses 4,400 to 5,100. |
| Each link came back by a knock and a handshake. | The two machines were still over 85% busy when the run ended, 26 s after the heal. | The keys are kept, and a knock renews the link. |
| Both sides sought new entries meanwhile. | 10,000 to 11,000 dials after the heal, for 7,000 links. | A lost entry is awaited for 30 s. Now there are 1,600 to 2,300. |
| A returning store's links to its clients waited among the spare entries of its machine. | The others' pages lacked a fourth keeper for 12 s after the heal. | Spare entries get an eighth of the pace, at both ends. |

## Options

| option | verdict |
|---|---|
| keep the queues too | A prototype refused 3 publishes for 201. But excuses, health and the ledger's cleanup all begin when a link ends, and without them honest nodes are blamed. |
| keep the core's link, and compare a digest of the checkpoint | Reasoned: two packets for five. But the clock, the directory's version, the role and the welcome may all have changed, which is a hello. And every part would need a third state of a link. |
| probe with the hello itself | Reasoned: it saves one packet. But a hello that is sent again is stale, and custody restores nothing during a greeting. |
| **a sealed offer at the end of the knock and of the reset** | Chosen. The core sees an ordinary end and an ordinary new link. |
| an ability in the hello, and a new kind of probe | Not needed. 0.4.0 skips the offer, and so does a node without the keys. Their plain answer has a dial follow at once, which also covers NAT with no wait of 30 s. |

So knocks stay, and are the probes. The limits on silence stay too, since a generation still takes its streams with it.

A path that narrows looks like silence, and a renewal would keep the packet size for ever. Hence the padding of a generation's first packets.

## Figures

One run for each of three seeds, of about 17,000 requests. The first change is 4bcdeece, and the second 7cc8040f. Other changes to hedging and to a sender's order came between their bases.

| | before | keys, pace, waiting and sparing | on the later base, with leisure | target |
|---|---|---|---|---|
| publishes that failed with a quorum | 185, 7, 295 | 5, 0, 1 | 8, 0, 0 | |
| pages | 338, 76, 363 | 42, 16, 24 | 52, 16, 16 | |
| of all requests | 3.1%, 0.5%, 3.9% | 0.28%, 0.09%, 0.15% | **0.36%,** 0.09%, 0.10% | 0.1% |
| publish p99, ms | refused, 867, refused | 513, 338, 375 | 367, 257, 275 | 400 |
| packets a publish, where calm has 107 | 183, 173, 177 | 169, 154, 162 | **180, 160, 166** | 1.2 times |
| from the heal until the two machines are under 85% busy, s | over 26 | 18, 10, 18 | **18, 16, 16** | 5 |

The simulator charges a renewal 1 ms for its hello, half of a handshake. That is a guess, and likely high, since a credential's signatures are remembered.

**Real processes** ran once before and once after the first change, which were release builds with other changes between them too. They had only four cores of a busy machine, with `--faults --cells 16`.
So a quarter of the nodes failed each time, and the rest were 84% to 90% busy. Failures with a quorum went from 5.2% to 3.2%, and packets from 1.65 to 1.46 times calm, though calm itself rose from 188 to 209. Neither run grew calm, and promise 3 held in both.
Starts took 28 to 46 s before, and 39 to 50 s after, four of each. **One more start did not end in 150 s.** It did not recur, and was not traced.

Eight real nodes, of which four ran 0.4.0, had all their links 5 s after each of three cuts.

**Each change by itself,** by taking it out. The first four rows are of a network of half the size, with an earlier form of sparing. Each is one run.

| without | failed with a quorum | packets a publish | the machine is under 85% busy after |
|---|---|---|---|
| nothing | 1 | 135 | 8 s |
| the keys | 11 | 139 | 16 s |
| waiting for entries | 19 | 139 | |
| the pace of knocks | 3 | 134 | |
| sparing, beside a pace that was a quarter as fast | 2 for 2 | 139 for 135 | 14 s for 8 |
| all of them | 51 | 148 | over 18 s |
| leisure, at full size and on the later base | 119 for 60 | 185 for 180 | |

## Where the packets go

Thousands, in the 16 s after the heal, with the first seed.

| | links | subscriptions and deliveries | history | acknowledgements and resends | publishes, copies and refusals | repair | all |
|---|---|---|---|---|---|---|---|
| calm | 2 | 173 | 62 | 76 | 47 | 1 | 360 |
| before | 92 | 209 | 106 | 100 | 68 | 10 | 583 |
| after the first change | 41 | 213 | 129 | 99 | 59 | 9 | 551 |

Users read as much as in calm, so the added history is streams that fill their gaps, and pages that are tried again. The counters do not tell those apart.
Of the 191,000 packets above calm, links now have a fifth. **Streams have a fifth by their own frames, and up to two thirds with that history and their acknowledgements.**
Streams also end most of the links that a cut-off node still loses, since it polls, leaves and warns their sources.

## What failed

- **Unpaced renewals.** The first build released all knocks at the heal, and was charged a whole handshake for each. The machine fell seconds behind, every hello was sent again, and 80 requests failed for 51. An offer now states its sender's backlog too.
- **Sparing only the choice of a relay.** Requests also go straight to any keeper that happens to be linked, and the trials of entries went on.
- **Ending the cut at any answer.** A machine's nodes hear each other, so one lost packet among them ended it. A site then kept 75 of 956 links.
- **Four times the gap between all links** changed nothing: 2 failed for 1.
- **Fewer resends on a silent link** saved about 2% of the packets, and found a dead peer half a second later. It was not kept.
- **Leisure for subscribers too** gave 42 for 60. But a store that stays behind would leave one waiting on a dead feed for minutes.

**Wrong guess:** that the handshake was the cost. Waiting for an entry gained as much as the keys did.

## Not mended

`checkpoints_agree_within_ten_seconds_though_nodes_wait_seconds_for_the_cpu` still fails. The simulator's plain links know no generations, so only its slow machines and the transport's own tests renew one.

## A cold start

A relay among 6,000 stores took about 1.55 s of CPU to pull the directory and link to its 98 keepers (`idle_relay`, a release build, one profile on a busy machine). Each store now has two records, its listing and its abilities.

| signatures | saving 12,000 records | hashing, encoding and allocating, in all threads | handshakes' arithmetic | the snapshot and the table |
|---|---|---|---|---|
| 25% | 17% | 18% | 4% | 8% |

So checking listings only when they are needed would gain 0.4 s at most, where the aim of 0.7 s needs over 1.5 s. It would also let a forged listing shift groups until it is found. It was not built, and nor was linking on demand.
Untried: sorting the saves, whose cache is 512 KiB; and asking for an entry over a link that exists, since by estimate a quarter of a start's handshakes are visits for an introduction.

## The finer rules

| the peer | answers a knock with |
|---|---|
| has the keys, whether or not it has noticed the silence | its hello, in the new generation |
| has restarted, runs 0.4.0, or sees our packets come from a new address, as after a change of NAT | the usual answer. The keys are dropped, and a dial follows. |

A packet of an earlier generation gets a reset with the same offer, so using a link heals it too. A dial knocks with each attempt, and calls only from the third.
A generation's packets have the full size until one is acknowledged. If none is, the path may have narrowed, and the keys are dropped.
