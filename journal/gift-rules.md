# Which rule of forgiveness

**Problem.** [Honest debt never balances](honest-debt.md), so something must be forgiven. But a member that does the least
asked of it and takes far more looks, on its own link, like an honest busy node. The flow model could not say whether a cap at a
multiple of proven work tells them apart.

**Method.** The rivals are in commit ae719c2, and the next commit removes them. Each ran `workloads/gift-rules.toml` in the
simulator, once, on the same schedule. The most generous of the kinds that passed then ran `workloads/gift-one-way.toml`, as that file is today.

```sh
cargo run --release -p ledgerpost-sim --example gift_rules -- workloads/gift-rules.toml barter:0 flat:1000 cap:64 traffic:16 budget:5000
```

The figures are in [the plot and its table](fairness-in-the-first-release.md#rules-compared).

| rule | what happened |
|---|---|
| Strict barter | Refused 73% of honest publishes. |
| Flat allowance | Throttled honest nodes at 3,000 units/s a link. Even at 1,000, every freeloader, liar and sybil got all that it asked for. |
| Cap at a multiple of work | At 256x it stopped the minimal server, and throttled honest nodes 198,525 times. At 1,024x it did neither, but refused nearly all of the one-way load. Nobody asks a busy relay for much, so it cannot prove much. |
| Cap, with as many probes as a peer needs to stay under it | No honest throttle even at 4x, where the minimal server got 43% of what it asked for. Bytes for each publish rose by 64%. At 64x it refused 88% of the one-way load. |
| Shared budget | Honest throttles at 10,000 units/s a node, and none at 25,000. The minimal server is bounded only where honest nodes are too. |
| A budget that grows with the work done for the node | The minimal server got everything, and 88% of the one-way load was refused: a store that only gives has no such traffic. |
| A budget that shrinks with the network: 12 million over the stores, so 750,000 here | The minimal server got everything, and the one-way load was throttled 2.1 million times. One topic has three homes in a network of any size. |

**Why not the cap with probes,** which is tighter on paper. The work that it demands is decoys. Every link from a relay to a store
is one-way, so honest nodes would store them too: in an earlier run with the adversaries quiet, bytes rose by 2%, 5% and 15% at 256x, 64x and 16x. And
our minimal server lost out only because it waits to be throttled before it works. One that served every probe would do just what the
honest busy node does, and get as much; that is reasoned, not run. The rule sets a price in useless work, and tells nobody apart.

**Choice.** The budget, at 4,000,000 units/s. It was the only rule tried that throttled nobody in both workloads. A minimal server can send each neighbour
just what an honest busy node would, so a rule that sees one link gives it as much. An honest node can send a store a quarter of a million copies a second and more, so that bound is above what
a cheat can use. What protects others from it is their priority under overload, and the rationing of a filling disk.

**The default was too small.** It was first 200,000, for a threefold burst of the busy node. Even links need no gift, which hid this on `throughput.toml`. With all users on one of its three nodes, 100,000 publishes/s
were throttled 176,580 times, from the eleventh second on.

**Wrong starts.** In the first runs the minimal server asked for 1,000 requests/s, and got them under every rule, barter included. It
never left its opening limits. Those runs did show a real fault: it refused one keeper at a time and blamed the keeper, was
therefore never shunned, and cost the busy node 1.5% of its publishes. And the one-way load first ran for 20 s, which the budget of 750,000 passed on limits that had grown.
