# The fourth hop that the figures hid

**Problem.** At 40,000 nodes the report said 2.91 hops, yet the publish p99 was 220 ms, which is five round trips.
The count was of the relays that the origin *paid for*, so it left out every detour. With loss and jitter off, a
publish's time gives its hops exactly. Of 20,000:

| | 4 hops or more | mean | cells that a relay lacks, of 30 |
|---|---|---|---|
| before | 17.7% | **3.09** | not counted |
| a copy goes through its keeper's cell; keepers that declined free their places | 12.0% | 3.03 | |
| a store's own cell displaces foreign clients | 11.4% | 3.02 | 3.3 |
| **neighbours tell their gaps** | 0.5% | 2.89 | 0.9 |

A proof now carries the number of relays that it really crossed.

**Keepers past the edge.** The last groups of a cell have keepers in the next. Such a store would need two cells' nodes,
about 310 links, so it takes 48 from the foreign cell and the rest went through a fellow keeper. No quota cures that
under 256 links. Now the request splits at the origin, and that copy takes three hops through the keeper's own cell. Its
payload crosses the long hops twice. Groups that end at the cell's edge were only reasoned about: keepers would then
depend on the grid, on which nodes need not agree.

**Wrong guess.** That was thought to be the whole of it, and was a third. The rest was second hops that had no link to the
topic's cell, although relays had about five places to spare. They had filled those with second links to other cells: 4.4
each. A node that accepts such a link leaves one of its own cell without a partner, who then needs a spare place too.

**Gaps.** Every 2 s at most, a node tells its neighbours which cells it lacks, if that has changed. It does two jobs. An
origin has two ways to most cells, by row or by column, and takes the one that is whole. And a store introduces callers to
nodes that lack their cell, where it had picked any. The same frame steers round a neighbour that has just lost a link.
