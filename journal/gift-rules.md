# Which rule of forgiveness

**Problem.** [Honest debt never balances](honest-debt.md), so something must be forgiven. But a member that does the least
asked of it and takes far more looks, on its own link, like an honest busy node. The flow model could not say whether a cap at a
multiple of proven work tells them apart.

**Method.** The rivals are in commit 8ba4ef9, and the next commit removes them. Each ran `workloads/gift-rules.toml` in the
simulator, once, on the same schedule:

```sh
cargo run --release -p ledgerpost-sim --example gift_rules -- workloads/gift-rules.toml barter:0 flat:1000 cap:64 budget:5000
```

The figures are in [the plot and its table](../docs/fairness.md#rules-compared).

| rule | what happened |
|---|---|
| Strict barter | Refused 73% of honest publishes. |
| Flat allowance | Throttled honest nodes at 3,000 units/s a link. Even at 1,000, every freeloader, liar and sybil got all that it asked for. |
| Cap at a multiple of work | At 256x it stopped the minimal server, and throttled honest nodes 141,005 times. At 1,024x it did neither. Nobody asks a busy relay for much, so it cannot prove much. |
| Cap, with as many probes as a peer needs to stay under it | No honest throttle even at 4x, where the minimal server got a quarter of what it asked for. Bytes for each publish rose by 42%. |
| Shared budget | Honest throttles at 10,000 units/s a node, and none at 25,000. The minimal server is bounded only where honest nodes are too. |

**Why not the cap with probes,** which is tighter on paper. The work that it demands is decoys. Every link from a relay to a store
is one-way, so honest nodes would store them too: with the adversaries quiet, bytes rose by 2%, 5% and 15% at 256x, 64x and 16x. And
our minimal server lost out only because it waits to be throttled before it works. One that served every probe would do just what the
honest busy node does, and get as much; that is reasoned, not run. The rule sets a price in useless work, and tells nobody apart.

**Choice.** The budget. Among the rules that throttled nobody and wasted nothing, none gave any adversary clearly less, and it
alone bounds what a node gives in all. This network spreads the busy node over 16 stores, and 25,000 units/s passed. In the smallest network three stores
carry all of it, so the default was first 200,000, for a threefold burst of that node.

**The default was too small.** Even links need no gift, which hid this on `throughput.toml`. With all users on one of its three nodes, 100,000 publishes/s
were throttled 176,580 times, from the eleventh second on. At 4,000,000 units/s, 250,000 publishes/s were not throttled at all. So the default is now above what a node can do, and
binds nobody. Little was lost: at 25,000 the minimal server already got all that it asked for. What protects others from it is their priority under overload, and the rationing of a filling disk.

**A wrong start.** In the first runs the minimal server asked for 1,000 requests/s, and got them under every rule, barter included. It
never left its opening limits. Those runs did show a real fault: it refused one keeper at a time and blamed the keeper, was
therefore never shunned, and cost the busy node 1.5% of its publishes.
