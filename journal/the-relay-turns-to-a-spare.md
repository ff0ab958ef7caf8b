# The last relay turns to a spare

**Problem.** Only the origin could ask a spare, so a dead keeper cost a second trip along the whole path: [218 to 367 ms](hedging.md) in the simulator.
The origin and the relay also had separate code for going round trouble, and the relay's reached into the origin's state.

**Choice** (c2540bb). A request carries a lock for each of the five keepers, in order of choice, and the number of proofs that it pays for. Whoever is next to the
keepers asks that many, and one more for each that refuses or is late. It answers once, when it has them. The origin is only the first such hop, and runs the same code.

In the simulator, with 80 nodes in 16 cells and no loss, the slowest publish after a store or relay was killed or frozen took 164 to 172 ms, against 95 before the fault. Part of
that gain is from paths of two hops. With a tenth of 200 nodes without power or cut off, over four seeds, every publish whose topic had three keepers was acknowledged, at a p99 of 167 to 230 ms.

## A dead entry

On real processes the slowest publish of `stalls-far.toml` still took 248 to 337 ms. **Wrong guess:** we looked at keepers. Every publish over 200 ms had met a dead *entry*.
A relayed request was acknowledged with its answer, so its link was overdue only after 140 ms, and the second try took 95 more. The simulator had said 171 because its acknowledgements never wait.

| option | verdict |
|---|---|
| the origin hedges as soon as the usual answer is late | Reasoned: about 195 ms, with no margin, and it races each relay that is turning to a spare. |
| always acknowledge a relayed request within 24 ms | Reasoned: two more packets on a quiet link, also where a publish has only eight. |
| **the same for publishes, while the sender waits under 1.5 ms for its CPU and meets no queue** | 254 ms became 182, one run each on a busy machine. |

On four cores with 40 nodes each, acknowledgements rose from 0.78 to 1.55 packets a publish at 200 publishes a second a core. At twice that rate they were 0.72.

## Who pays for the spare

| option | verdict |
|---|---|
| the origin pays for a fourth proof | Reasoned: a late proof needs a packet of its own, every reservation grows by a third, and frames in any order make it hard to say when a request is closed. |
| **the origin pays for three, and the relay bears the rest** | A request is closed by counting. The relay's loss is bounded by its budget, a tenth of its work. |

**A read carries one spare, not two.** With five locks, a relay that is itself a home could choose itself and both spares, and so alone decide what a page holds.

## Asking a fourth keeper at once

Built in aa9d680 and removed in ef2ae76. `main.toml` for 10 s in the simulator, one run each. Bytes are frames, without second copies.

| fourth keeper | second copies | p99 | p99.9 | writes sent to keepers | bytes a publish |
|---|---|---|---|---|---|
| when one is late | yes | 133 ms | 151 ms | 64,400 | 23.7 kB |
| at once | yes | 132 ms | 149 ms | 92,100 | 28.2 kB |
| when one is late | no | 189 ms | 267 ms | 68,700 | 24.7 kB |
| at once | no | 151 ms | 254 ms | 94,000 | 28.4 kB |

Beside second copies it buys nothing, and stores a third more or over. Without them it hides a loss on the last hop, but not one on the first.

All four rows were held at 132 ms or more by another fault. One failure of each of a cell's two entries weighed as much as a hop, so 3% of publishes took a detour through
a neighbour that was no better. With half that weight the first row's p99 is 94 ms. The other rows were not run again.

## Pages

- **Reads wait twice as long before a hedge.** At the writes' timer, a long page that lost one packet was overtaken by a spare's list of keys. The page was thrown away and fetched again:
  a third more fetches, and a p99 of 367 ms against 319.
- **The cache keeps a page from its first read,** since it is bounded anyway. This was not measured apart.
- **A second round is left in about 12% of `main.toml`'s reads,** going by the count of fetches. We take these for hot topics, where a message has reached one keeper and not yet the
  sender. Having every keeper send its newest records was only reasoned about: at 100 messages a second it costs more than the fetch.
- **Long pages stay signed.** With a MAC alone, a relay could pad an answer and be paid by its length. About 0.4 pages a publish are signed, and each is 12 packets on two links,
  so by our estimate the signature is about 1% of their cost.

## One keeper that spoils a page

A page ends where the first keeper's answer was cut short, so one keeper could end every page at once, or fill it with keys of no message. Refusing an empty answer that says "more"
was our first idea, and is wrong: an honest keeper gives one when its next message does not fit. Nor would it stop a keeper that gives one message at a time. So a round is judged
by its result. If it has under half of what the other keepers offer, it is read again without the keeper that caused that.

Two lies are left. A keeper can claim that a reader has had a late message, which the reader then skips. Checking that needs the cursor to remember what one keeper alone had given.
And a stream's sweep waits for a keeper that feeds it, even one that always says it has just caught up.

## The finer rules

A write passes over only one home for mere lateness. A keeper that was late is asked last until it answers.
