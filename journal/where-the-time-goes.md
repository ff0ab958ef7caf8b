# Where the time goes, among 40,000 nodes

**The question.** 0.4.0 missed its latencies at the full size, and a cut cost everybody. Where does the time go there, and do the changes to links, hedging and streams show on real machines? At what load does it break?
One machine cannot say. A node's links grow with the network, its topics share keepers 24-fold among 320 nodes and hardly at all among 40,000, and imitated machines have no tunnel, disk or host.
The table is to be of the main job, so it takes 250 machines of four cores. Four such machines first rehearse the commands.
