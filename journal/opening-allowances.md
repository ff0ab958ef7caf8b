# Allowances that cannot be collected

**Problem.** Whatever a node gives on no evidence is multiplied by the nodes that a cheat can reach. On `cheats.toml`, non-signers toured the
network, 2 s at each node, and took up to 13% of the work. On `harborline.toml`, a freeloader spread 10 requests a second over 55 links and was never refused. Scaled to 2,000
nodes, with sybils emptying each node's pool, adversaries got 27%. [A hold does little harm](holding-and-blaming.md), so it can come far sooner than a throttle could.

## Tourists

| option | outcome |
|---|---|
| Be wary after one default | Tried earlier: 11%. Each node is still open to its first tourist, and a large network has thousands. |
| One node-wide pool of opening allowances | Reasoned: the same, since a pool that fits a busy node's cold start fits a tourist. |
| Every new link signs and serves first | Reasoned: at the target, two million probes and as many signatures at each cold start, mostly for links that stay quiet. |
| The same, but only for links made after a node's first 30 s | Chosen. The first links fill bounded slots once. Non-signers fell from 2.8% to 0.06%, simulated. |

The non-signer had toured by accident, because its core distrusted its neighbours, and the new rules would have stopped that. It now tours on purpose.

At first every quiet link was introduced again when it *re*connected. A mass failure on real machines then cost about one probe for each publish.

## Slow freeloaders

A freeloader has seven requests for each link in 40 s, so a link may give it no more than that. On `harborline.toml` at 2,000 nodes:

| rule | freeloaders' share | probes in an honest minute of 30,000 publishes |
|---|---|---|
| probe at 256 units, convict in 8 rounds, then allow 2,000 units | never refused | |
| probe at 48, convict in 4 rounds, then allow 64 | 4.5% | |
| also hold from the first failed probe | 0 | 19,100 |
| the early probe only for relayed work | 0 | 8,600 |
| **and for storing** | 0 | 10,300 |

We expected the second row to do. But routing prefers the links that still answer, so the freeloader used them a few at a time, for 6 s each. A bound in time is
no bound when there are many links. The fourth row left it every keeper of its own cell.

A small network does not hold at the first failure. There the links are few, and a freeloader's users would see 503 for some seconds before their 429.

Probing the guilty cost more than probing the innocent: 85,000 probes in all, and on real machines a p99 of 2.4 s. A failed probe was finished another way, to show that it could be, which
stored three decoys. Blamed peers need no such proof. With longer gaps too there are 40,000, of which 17,000 are one frame to a sybil.

## Sybils

A pool of 1,000 units is small for one node. Half of it on each of 2,000 quiet nodes served 78% of the flood's requests. A fifth of it still served 47%. A cap for each stranger
would not help, by calculation, since a sybil has many links and few requests. So the part that is open to those who have not served shrinks as the network grows: sybils get 1.0% of the work at 2,000 nodes and 0.7% at 4,000. An honest stranger
serves its first probe as it connects.

## The sybils that were never answered

A run of `cheats.toml` left 321,930 requests unanswered. The fault was the bench's. A sybil that no node has room for waits out the 8 s deadline of its last request, so it lasts 11 s, not 3. The hosts had room for 512 identities
and needed 1,200: in a rerun of 60 s, one host of eight started only 796 of its 1,250. The bench gave up on connections that no node had yet accepted.

With the whole flood running, the machine spent 10 cores on sybil hosts, 2.3 on the other adversaries and 10 on honest nodes, against 6 without adversaries. Handshakes were a small part. The rest was the packets and wake-ups of 72,000 refusals
a second, since a node that was cut off tried each request six times. It now gives up after two relays, if those have long refused it. Every request still reaches an honest node.

It came back on a slower machine, and here when pinned to 16 cores: half of the honest publishes were refused, and 3,305 requests never answered. All of those were sybils'. The generator looked guilty, as it
lagged 64 s, but it had used only 27 s of CPU. The kernel shares CPU by threads, and the hosts had 12,000. A late generator left each identity dialing without end, which made it later still.

An identity now answers its own requests once it is abandoned and has no link, stops dialing if it is never asked, and runs at a lower priority. The hosts took 498 s of CPU instead of 1,406. They were no
weaker: 82% of their requests ended in a refusal for quota, against 43%.

That ended the collapse and the silence, but the pinned run still does not pass beside other work: 98.8% and 86% of honest publishes were acknowledged. Unpinned, one run had 96% and one 100%.
