# A node expected four times what keepers would give it

**Found by** a tester of the fixes to quotas.

**How it showed.** One user within quota locked the node's others out for 30 days, if the operator was the guest of a host with no store, or one of three stores was a quarter of the others' size.

**Cause.** The first heavy user gets half of the node's estimate. That always assumed a whole gift of a typical store.

**Fix.** A guest's estimate follows the keepers' rule for guests. And under ten stores, the size is at most that of the store that a group cannot do without: the smallest of three, the second of four, and the third of five or more.
Past five stores each family counts once there, so that none can lower the estimate alone.

**Tests.** The ledger's `estimates.rs` compares the estimate with what a keeper takes.

**Cost.** Those nodes' users are stopped sooner. Among six to nine stores, three small ones lower the estimate for all topics.

**What is left.** Among ten or more, three keepers of under half the usual size still refuse a node before it stops its user, unless the topic moves first. One figure for the whole ring would have to shrink to the smallest stores of the network.
`a_node_expects_no_more_of_three_small_keepers_in_a_large_network` is expected to fail. A node also cannot see what its host's other guests have used.
