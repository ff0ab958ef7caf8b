# A member could spend another's allowance

**First found by** the outside check of 4ed7657, and the replaced credential by reading the code.

**How it showed.** With the victim's public credential, a member sent forged publishes and hung up, or proved locks of its own making. The victim was refused for 30 days.
Two relays could also make a store their debtor.

**Causes.** The disk was charged in advance, and a closed link's jobs were dropped without a refund. Any proof counted as evidence of the origin. Any neighbour could be named as a keeper.

**Fix.** The disk is charged when the store has written, by a record that outlives the job. Writes under way count only in the check. Traffic is charged to a named origin only if
our own store opened its lock, and else to the neighbour, whose allowance for that is now checked too. A relay asks only listed stores.

Two more were found beside it. A relay kept one credential for each origin, so any neighbour could put another operator's there; it now keeps one for each link, and
names the operator with every request once two have been named. And a keeper forgot at a restart which requests it had served. It now saves the highest numbers every 15 s.

**Tests.** `sim/tests/sim/impostors.rs`, `one_neighbour_cannot_have_an_origins_work_charged_to_another_operator`, `a_relay_cannot_replay_old_requests_after_their_keeper_restarts`.

**Holes in that fix.**

| how it showed | cause | fix | test |
|---|---|---|---|
| A relay added four made-up keepers to each request that it carried, and the origin paid four times the traffic. | Once our own store had opened its lock, the origin paid for every leg. | It pays only for our own store's work. | `a_relay_cannot_spend_an_origins_traffic_by_adding_keepers…` |
| A neighbour could still put another operator in an origin's place. | A relay looked for two names apart for keepers and for relays, while the next node has one entry for both. | One record for both. | `one_neighbour_cannot_have_an_origins_work_charged…` |
| One member's 131,072 made-up origins made a node forget all others, whose work was then refused or charged to their relays. | The table dropped everything at once when full. | The fullest link loses its largest family. | `made_up_origins_push_out_no_other…` |
| After an origin's fifth restart, a relay could replay its old requests without end. | A keeper knew four lives, and each replay of a forgotten one pushed out another. | It knows 1,024. | `a_relay_cannot_replay_requests_from_its_origins_earlier_lives` |
| What was replayed after a crash was charged twice. | A meter could be saved while the numbers of its requests were not. | Those are saved before any meter, and include the last 15 s. | `what_a_relay_replays_after_a_crash_is_charged…` |

**Left.** The last 15 s before a restart can be served once more, which costs the origin nothing (`a_relay_cannot_replay_the_last_requests…`). A keeper that has saved nothing of a request cannot tell it from a new one.
A sync before each relayed answer was built, and passed that test. It was undone, since it did more harm than the replay, which its relay pays for:

| what | without | with |
|---|---|---|
| requests served in 8 s at 20 times the capacity, where `a_saturated_network_keeps_working…` asks for 5,760 | 6,608 | 5,322 |
| CPU of 16 real nodes with 400 publishes and 400 pages a second, in two pairs of runs | 36 and 31 s | 38 and 37 s |
| bytes that they wrote | 115 and 117 MB | 153 and 169 MB |

With it, a stream also missed five messages in one seed of `cursors_and_streams_give_what_stores_acknowledged_while_they_were_voted_out`. That is [a bug of its own](a-stream-at-a-meeting.md).
Two more ways were weighed and not built. A time in each request refuses nodes with wrong clocks. A lease of numbers costs each origin a refusal after every restart, and a sync at each first meeting.
A store and an asker that collude can still move debt through a relay, which is owed as much as it owes.

**Cost.** A second relay on a path charges the first for what it passes on, and not the origin. A store makes one more sync every 15 s while it serves relayed work.
