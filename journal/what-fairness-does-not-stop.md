# The admitted limits of fairness and overload

**Found by** reading the lists in [fairness](../docs/fairness.md#what-they-do-not-stop) and [overload](../docs/overload.md#limits) against the promises.

## Places for strangers

A machine kept eight of the 32 places against all comers, so four held them all. A stranger from a machine with no place now takes one from the machine with most, unless each has only one.
Test: `the_strangers_of_fewer_machines_than_places_leave_one_for_another`.

**Cost.** While all places are taken, honest strangers behind one address can be cut down to one, where they kept eight.

## Open, each with a test that is expected to fail

No fix was built for these.

| limit | test | why |
|---|---|---|
| sybils that serve hold all places from 32 machines | `…from_as_many_machines_as_places` | They do all that 32 honest strangers do, so no rule can tell them apart. Places that rotate would be won by whoever has most addresses. |
| they use up the pool | `…gets_a_loan_beside_busy_sybils_that_serve` | The same: a share for each key goes to whoever makes most keys. |
| invited takers use up the gifts | `…that_founders_invite_leave_a_newcomer_a_gift` | A disk is finite, and what was acknowledged must stay. A founder can invite without end. |
| a store that fails its audits earns a share | `a_taker_whose_store_has_failed_its_audits…` | Only its fellows know, and no node passes on an opinion. Each could discount it at its own disk, but that would cut an honest operator off for a sick disk. |
| lying neighbours have users told `429` | `…though_most_neighbours_lie` | On one link a cheat and its victim look alike. A node that believed only its own books would not tell a freeloader's users. |
| classes share the hop between two relays | `…the_way_to_the_next_relay_for_a_creditor` | The flow is chosen before the relay is, and the next relay chooses anew. The class would have to travel with the request. |
| an undeclared slow line is not shared by class | `a_slow_line_that_is_not_declared…` | The queue is outside the node, which would have to estimate the line. `uplink` cures it. |
| [repair](takers-through-repair.md), and replays after a crash | in `takers.rs` and `replays.rs` | |

A flood over many topics delays those whose work it relays for the same reason as the sixth, and has no test of its own.

## Those that break no promise

| limit | why not |
|---|---|
| each further node has a gift of live messages | Each relay still gives an operator only its one gift. |
| a cheat that imitates a slow node is held | It hears `over_quota` in time (`a_cheat_that_imitates_slowness…`). |
| a peer that crashes does not pay for unsaved work | That is within its hard limit. |
| full bundles, origins that cannot slow down, ignored credit | Each is held to its link's share, and refused aloud. |
| refusing costs CPU | Others are still served (`a_saturated_network_keeps_working…`). How much is lost shows only on real processes. |
| repair copies a crowding topic | It stops at 15/16 of the room, and publishes go on to 95%. |
