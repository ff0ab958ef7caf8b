# The admitted limits of fairness and overload

**Found by** reading the lists in [fairness](../docs/fairness.md#what-they-do-not-stop) and [overload](../docs/internals/overload.md#limits) against the promises.

## Places for strangers

A machine kept eight of the 32 places against all comers, so four held them all. A stranger from a machine with no place now takes one from the machine with most, unless each has only one.
Test: `the_strangers_of_fewer_machines_than_places_leave_one_for_another`.

**Cost.** While all places are taken, honest strangers behind one address can be cut down to one, where they kept eight.

From 32 machines, sybils that serve still held all places for good. Once all places but one are earned, that one now goes round: whoever serves has it for 30 s, and then gives way to the next that asks.
Test: `…from_as_many_machines_as_places`.

**Cost.** The last honest stranger on a full node has its place only in turn. With many contenders, most turns go to whoever has most addresses, since no rule can tell them from honest strangers.

**A wrong guess.** It was not enough for the last to give way. The two then threw each other out every second, before either had earned the place.

## The pool for strangers

Four busy sybils took each unit as it came, so a larger loan was never there. Each stranger must now leave as much as it has borrowed before, up to half of the pool.
Test: `…gets_a_loan_beside_busy_sybils_that_serve`.

**Cost.** A stranger that has borrowed for long can use only the upper half.

Sybils that served under ever new keys still emptied it, since each key began with no loans. Loans now count by address too, and an address must leave as much as it has had, up to a quarter.
Tests: `…under_ever_new_keys…`, in the ledger and in the simulator.

**Cost.** Honest strangers behind a much-used address cannot have the last quarter.

With ever new addresses there is no fix: each such sybil does just what an honest stranger does, so a pool that is sure to lend to the one lends to the other (`so_do_sybils_with_ever_new_addresses` is expected to fail).

## A store that fails its audits

It earned its operator a share until it was removed. Each node now takes that store's part from the share that it grants itself, for as long as the store fails its own audits. No opinion is passed on.
Test: `a_taker_whose_store_has_failed_its_audits…`.

**Cost.** An operator whose store is convicted for a sick disk has only a gift, and its other stores' share, at the nodes that convicted it, until it passes again.

## Open, each with a test that is expected to fail

| limit | test | why |
|---|---|---|
| invited takers use up the gifts | `…that_founders_invite_leave_a_newcomer_a_gift` | No fix exists. A taker and a newcomer are alike until they have taken, and what was acknowledged must stay. So if each newcomer is sure of a thousandth of the disk, a thousand of them fill it. Only founders can invite so many. |
| sybils with ever new addresses use up the pool | `so_do_sybils_with_ever_new_addresses` | See [above](#the-pool-for-strangers). |
| lying neighbours have users told `429` | `…though_most_neighbours_lie` | See [whose debt](whose-debt.md#when-most-neighbours-lie). |
| [repair](takers-through-repair.md), and [replays after a crash](charging-the-named-origin.md) | in `takers.rs` and `replays.rs` | |

The order of classes has [an entry of its own](classes-on-every-hop.md).

## Those that break no promise

| limit | why not |
|---|---|
| each further node has a gift of live messages | Each relay still gives an operator only its one gift. |
| a cheat that imitates a slow node is held | It hears `over_quota` in time (`a_cheat_that_imitates_slowness…`). |
| a peer that crashes does not pay for unsaved work | That is within its hard limit. |
| full bundles, origins that cannot slow down, ignored credit | Each is held to its link's share, and refused aloud. |
| refusing costs CPU | Others are still served (`a_saturated_network_keeps_working…`). How much is lost shows only on real processes. |
| repair copies a crowding topic | It stops at 15/16 of the room, and publishes go on to 95%. |
