# Revoked stores held the last copies, and were told to stop

**Found by** a tester of the fixes for operators.

**How it showed.** Two of five stores were revoked under 0.1.0. The other three upgraded first, one on an empty disk. Complete pages lacked a third of the messages for good, and the revoked stores, which had them, said that they had handed over.

**Causes.** [The upgrade](upgrading-without-revoked-stores.md) struck revoked keepers from their groups, so the three that were left counted as everyone. And a ready keeper never merged from a revoked store, on the grounds that its catch-up had taken what was due. That is also untrue of a store that was given up.

**Fix.** The groups stay whole, and name the keepers that were left behind. A catch-up does without those only if three others show no loss, and remember having kept the span.

A catch-up that ends without a majority of proven disks in some group notes the keepers that it has not heard. The note is saved, and passed on to later keepers. A ready keeper merges from such a store though it is revoked, as from any [claimant](merging-before-handover.md), and only then lets it go.

**Tests.** The three in the simulator's `regrouping/upgrades.rs`.

**Cost.** An upgrade beside an empty disk waits until a revoked store upgrades or is given up. The saved state and a source's answer each have two more lists.
A revoked store that was not heard can add messages until it says farewell, within the allowance that all strangers share. If it alone holds more than that, it does not finish handing over.

Keepers that were replaced on their serials under an earlier release take the same path as revoked ones. Two more tests in `upgrades.rs` show that, and passed unchanged.

## Three that were revoked before they met the rest

**Found by** reasoning about that fix. Three restored stores acknowledged messages apart, and were revoked. The keepers took nothing from them, and told them that they had handed over.

**Wrong at first: that no fix was possible,** since the rest receive the same bytes if the three make those messages up after their revocation. That is true, but a revoked node may publish as a stranger anyway,
with dates up to a day old. And readers check the signature, which keepers cannot. Only unsigned records can do harm: a false pointer, or on a network from 0.1.0 a message in another's name.

**Fix.** A revoked store is a [claimant](merging-before-handover.md) too. Keepers take its signed records that are not dated ahead, and charge the strangers' allowance. It holds no reads up, has a merge to itself for a minute at most,
and waits twice as long after each that it does not finish. It has handed over only once the keepers have all that it holds. The merge from fellows alone is gone.

**Tests.** Those in the simulator's `regrouping/revoked.rs`.

**Cost.** A revoked store can add its own messages with dates of any age, and bring others' expired ones back. It can spend the strangers' allowance, as any stranger can.
One that alone holds an unsigned record, even of a failed publish, hands over only when that expires.

**What is left.** Pages lack such messages until they are copied, or revocation would not end a store's hold on reads. What exceeds the allowance stays on the revoked disks.
So do pointers and messages of 0.1.0 (`a_pointer_that_was_acknowledged_apart…`, expected to fail). For those the argument stands: the same run is `revoked_stores_bring_no_pointer…`, with the opposite demand.
A revoked store whose listing is gone from the directory is still dismissed unheard, since it looks like any stranger.
