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
One that alone holds another's unsigned record, even of a failed publish, hands over only when that expires.

Pages lack such messages until they are copied, or revocation would not end a store's hold on reads. One whose listing is gone has [a fix of its own](revoked-and-unlisted.md).

## Chapters, and messages of 0.1.0

**Found by** the same reasoning. Both stayed on the revoked disks.

**Fix for 0.1.0.** A store brings the unsigned messages that bear its own name, as any stranger could publish them. So the three bring all that was published through them (`a_revoked_store_brings_the_unsigned_messages_that_bear_its_own_name`).

**Fix for chapters.** Their signed messages were copied already, and only the pointer was lacking. A keeper now carries a new copy home if no pointer names its chapter (`the_messages_of_a_chapter_survive…`).
The home had asked for a pointer before it took one over a day old. It no longer does, since any store can bring such a message as a former keeper.

**Wrong at first:** it also carried ordinary copies of what had been published in a made-up chapter, and `a_message_that_is_held_in_one_chapter…` found one too many. Leaving what two keepers took as a publish was not enough either: a member who published to one could put a message of any date into history, which `records_with_equal_sums_are_copied…` showed. It now leaves what any keeper took as a publish. So one lying keeper can stop this carrying.

**Cost.** A revoked store can use up what keepers carry in a day, as any stranger can. A copy that comes just before its pointer is kept twice, and cursors may repeat it.

## What no keeper can take

For each, an honest island and a store that makes things up after its revocation send the very same bytes. So each test that is expected to fail has a twin with the opposite demand.

| what stays | what taking it would allow | tests |
|---|---|---|
| a pointer | Even one that has closed makes a topic's pages depend on keepers of the store's choice, such as those that are down. Many have them refused. | `a_pointer_that_was_acknowledged_apart…`, `revoked_stores_bring_no_pointer…` |
| a chapter's messages past the limits on carrying: they are copied, but in no page | Spending the keepers' own allowances. | `so_do_more_than_its_keepers_may_carry`, `a_member_cannot_have_keepers_carry_much` |
| an unsigned message of another node | Writing in any node's name. | `an_unsigned_message_of_another_node…`, `no_revoked_store_brings_an_unsigned_message_in_another_nodes_name` |
| what exceeds the allowance, until that has room again | Filling every disk. Charging each message's origin would let it spend anybody's allowance, since keepers cannot check a signature. | `so_does_what_exceeds_the_strangers_allowance`, `revoked_stores_get_the_strangers_allowance…` |

Only a person can tell the two apart, by inviting the same key again. No command does that for a folder with data.

## A person decides: `import`

A store could already carry another's message of any age to its topic's home, at its own cost. `ledgerpost import` reads a stopped store's log and has the operator's own store do that, with no daily limit but its allowance.
So keepers need no new trust, and nothing new is on the wire.

| question | chosen | lost |
|---|---|---|
| Pointers | None is imported. The messages of a chapter that no pointer names go home. | Importing them lets a folder make a topic's pages depend on keepers of its choice. |
| What the network has already | One read for up to 128 keys finds it, in the chapter and then at home. | Carrying everything is shorter, but charges for a whole disk, and gives cursors every chapter's messages again. |
| Where the progress is kept | Nowhere. The command repeats a request until nothing is lacking. | The strays' list is saved to disk, holds 16 MB, and reports to nobody. |

One rule changed: a store may also carry old messages that it published itself. It could bring those as a former keeper anyway.

The four tests above stay as limits, in `revoked::beyond_the_assumptions`, and three `an_import_…` tests show that every message is saved. Large folders have not been timed.
