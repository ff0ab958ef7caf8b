# Announce a version, and pull from one neighbour

**Problem.** A change must reach 40,000 nodes in a couple of seconds, and an idle network must be
silent. Two cases are harder: a new node has 55 neighbours that each hold the whole 1.9 MB, and in a
cold start thousands of stores join together.

**Options.** The first three were only reasoned about.

| option | cost |
|---|---|
| flood each record | 55 copies a node: about 100 MB each in a cold start of 6,000 |
| announce each record's id, pull the missing | 55 copies of each id, 4 MB a node, and a second mechanism for new nodes |
| compare bucket digests, send the buckets that differ | in a storm every bucket differs, so each pull is the whole directory |
| announce the version; compare digests; offer ids; pull the missing | chosen: two round trips a hop |

One mechanism covers a lone change, a new node and a healed partition, and each record reaches a node
once. The figures are in [the manual](../docs/internals/membership.md). The price is the storm: pulling
from one neighbour at a time, at a limited pace, 1,000 simultaneous joins take 25 times as long to
settle as one does. That pace also bounds the snapshots that a node builds, which matters more, since
each one moves keepers.

**Two traps, both found by reading.** It is tempting to skip a version that was already pulled from
somebody. A liar could then announce a real version, give nothing, and make the node ignore its
honest neighbours; so only versions that the node itself once held are skipped. And the first
scheduler gave a new link the oldest place in the queue, so silent peers that kept reconnecting would
have taken every pull. Silent peers can still delay a pull by 1.5 s each.

**Many nodes in one process.** A snapshot of 6,000 stores takes 5.6 MiB with its records (growth in
resident memory on decoding one). Sharing the first among 40,000 simulated nodes is not enough: after
one join each would build its own, and check the same three signatures. So snapshots that descend
from one seed share a table of versions and a set of good signatures. Both are pure caches, so a run
replays the same. A real node uses the same set to check each shared link of a chain once.

**Left open then, and [mended since](colliding-digests.md).** Versions and bucket digests have 64 bits. A member who spends about 2³² signatures can
make two of its own listings collide, so that nodes hold different ones without noticing, until
something else in that bucket changes.

## The result

Gossip alone, simulated on a random graph with 54 links a node and no loss, from
`cargo run --release -p ledgerpost-membership --example figures gossip`. CPU times are from
one core of a shared 32-core machine.

| case | result |
|---|---|
| one join reaches 6,000 nodes, at round trips of 40-80 ms | 0.46 s, 3.7 KB a node |
| a new node pulls 6,000 stores, at round trips of 40 and 120 ms | 0.28 and 0.84 s, plus 0.96 s of CPU; 2.1 MB |
| 1,000 stores join at once | 11.7 s, 440 KB and at most 32 snapshots a node |

## The finer rules

Nodes exchange a 64-bit digest of the directory when they connect, and tell some neighbours after each change. A node that hears a new digest pulls from one neighbour at a time.
It compares the digests of 256 buckets, lists the records in those that differ, and fetches what it lacks. So each record reaches a node once, and an idle network is silent.
From 1,024 stores, a newcomer first fetches them in *packs*, where a store's abilities share its listing's credential and check. It saves them so too.

A node takes 16 replacements of one record, and then one a minute. A list gets more, so that it can change entry by entry: 48 for a store's places, and 112 for its votes. Signatures follow [ZIP 215](https://zips.z.cash/zip-0215), so that they can be checked in batches.

A new node dials its bootstrap addresses, and serves nothing until it has a whole directory. A node hands out directories at 3.5 MB/s, and past that refers newcomers to six of its neighbours.
