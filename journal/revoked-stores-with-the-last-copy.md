# Revoked stores held the last copies, and were told to stop

**Found by** a tester of the fixes for operators.

**How it showed.** Two of five stores were revoked under 0.1.0. The other three upgraded first, one on an empty disk. Complete pages lacked a third of the messages for good, and the revoked stores, which had them, said that they had handed over.

**Causes.** [The upgrade](upgrading-without-revoked-stores.md) struck revoked keepers from their groups, so the three that were left counted as everyone. And a ready keeper never merged from a revoked store, on the grounds that its catch-up had taken what was due. That is also untrue of a store that was given up.

**Fix.** The groups stay whole, and name the keepers that were left behind. A catch-up does without those only if three others show no loss, and remember having kept the span.

A catch-up that ends without a majority of proven disks in some group notes the keepers that it has not heard. The note is saved, and passed on to later keepers. A ready keeper merges from such a store though it is revoked, as from any [claimant](merging-before-handover.md), and only then lets it go.

Merging from every revoked store would be simpler, but any of them could then add messages at any time.

**Tests.** The three in the simulator's `regrouping/upgrades.rs`.

**Cost.** An upgrade beside an empty disk waits until a revoked store upgrades or is given up. The saved state and a source's answer each have two more lists.
A revoked store that was not heard can add messages until it says farewell, within the allowance that all strangers share. If it alone holds more than that, it does not finish handing over.

**What is left.** Three restored stores that serve apart from the rest, and are all revoked before they meet it, are not believed.
`what_was_acknowledged_apart_survives_though_all_three…` is expected to fail. Take a second run, in which the three hear of their revocation first, and then write the same messages to their own disks.
The rest receive the same bytes in both. To take them is to let revoked stores add messages of any date for ever, and on a network from 0.1.0 in any node's name. A keeper cannot check who signed a record, since only the topic's name opens it.

Keepers that were replaced on their serials under an earlier release take the same path as revoked ones. Two more tests in `upgrades.rs` show that, and passed unchanged.
