# A node expected four times what keepers would give it

**Found by** a tester of the fixes to quotas.

**How it showed.** One user within quota locked the node's others out for 30 days, if the operator was the guest of a host with no store, or one of three stores was a quarter of the others' size.

**Cause.** The first heavy user gets half of the node's estimate. That always assumed a whole gift of a typical store.

**Fix.** A guest's estimate follows the keepers' rule for guests. And under ten stores, the size is at most that of the store that a group cannot do without: the smallest of three, the second of four, and the third of five or more.
Past five stores each family counts once there, so that none can lower the estimate alone.

**Tests.** The ledger's `estimates.rs` compares the estimate with what a keeper takes.

**Cost.** Those nodes' users are stopped sooner. Among six to nine stores, three small ones lower the estimate for all topics.

## Three small keepers among many

One figure for the whole ring would have had to shrink to the smallest stores. So publishes weigh more where a store that some group cannot do without is small, in all of that store's groups, since any of them can fill it.
Each family counts once in a group, and the weight is at most 16, or stores that claim to be tiny could close the topics around them.

**Tests.** `a_node_expects_no_more_of_three_small_keepers…`, `one_user_gets_half_of_what_three_small_keepers…`. **Cost.** Users are stopped sooner in those groups, also in those that have three large keepers.

## One guest locked out the others

**Found by** reading the code. The first guest of a host could take all that its guests share. It may now take three quarters of what the others have left.

**Test.** `a_guest_that_takes_all_it_can…`. **Cost.** A lone guest gets a quarter less, and one that has more already is refused until some expires.

## A later guest expected too much

**Found by** reading that fix. A node could not see what its host's other guests had used. After one such guest it expected four times what was left, so its first heavy user took all.

**Fix.** A store tells each neighbour that is a guest what part of its gift is left, whenever that has changed by an eighth. The guest weighs those words as it does the stores' sizes, so one family alone can lower its estimate only where a group needs that store.

**Tests.** `a_guest_expects_no_more_than_its_hosts…`, and `a_guest_learns_what…` for whole networks.

**Cost.** A new ledger note, of under ten bytes. Users' parts follow it within a minute. Among ten stores or more it shows the usual store, and not a few at which the others have used more.

**Not chosen.** A fixed part for each of a host's serials needs no note, but would leave a lone guest almost nothing.
