# A record that was read is not stored

**Found by** the tester `record`, a model (N16, `key_on_one_store`). After a partition and one dead store, acknowledged private messages reached no other member.

**Cause.** A stream can show a publish that failed and lies on one store. The sender's node read its own failed key so, took it for given out, and sent under it.
Every planner made the same mistake: see [moves](a-move-ends-a-topic-once-it-is-stored.md), [demotions](a-retried-demotion-is-published.md) and [other retries](a-retried-change-is-published.md).

| option, on paper | why not |
|---|---|
| Each planner repeats what it relies on. | The next planner forgets. A record can also rest on another's failed publish, which no retry covers. |
| Distrust only this node's own failed publishes. | The key may be another node's. |
| Each node publishes again all that it has not had acknowledged. | Each joiner would copy the whole log: about 200 MB for 1,000 members. |
| Ask the stores how many hold it. | Pages and streams do not say, so it needs a new wire. |
| **A receipt.** | Chosen. |

**Fix.** After an acknowledgement, a node publishes the records' ids as a receipt, and does not wait for that. Reading one proves the acknowledgement, even if the receipt is then lost.
A record that counts and has neither is *unconfirmed*. `Draft::plan` adds all of those to every change, so no planner has to think of it. Upkeep publishes them too, so nodes agree within half a minute.

A message goes first, and its answer waits for the records. Confirming first and planning again would let a run of changes starve senders.

The issue asked for two types. A record becomes stored while it is held, and the roster must obey a removal that was only read, so one map and one gate took their place.

**Cost.** Each publish of changes is followed by one of about 12 B and 16 B a record, which its author pays. Messages and presences take none.
Release 3d626c98 skips receipts and writes none, so a newer node publishes its changes once more, and each room's records once after the upgrade.
A row of `rooms.db` gains a time at its end, which older rows lack and the older release skips.

**What is left.** Whoever knows the log can forge a receipt. That brings the old behaviour back for a publish that has also failed, and puts off no renewal.
Nobody else can repeat a failed message or presence, and nobody does for a member's failed deletion of their own, so nodes can differ on those until the retry.

**Tests.** `rooms/tests/rooms/unstored.rs`, above all `a_message_reaches_all_though_its_key_was_only_read`.
Two tests in `joining.rs` took the next publish for the notice of a closing. It is now a receipt, so they wait for the notice itself.
