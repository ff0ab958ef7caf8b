# Two dead stores kept each other listed

**Found by** a tester of the operator's tools.

**How it showed.** Five stores had four operators, and two died. `give-up` succeeded for both, every health check was good, and every page was refused for as long as anybody watched.

**Cause.** A vote needs three operators, if the store has that many others around it. The other dead store's operator was one of the three. Since a whole page needs four keepers, it had come to depend on that vote.

**Fix.** A store is also out once all other live stores but one have voted, if those are three. Such voters are three keepers of every group, so colluding they could do worse already.

| option, only reasoned about | why not |
|---|---|
| leave out the operators that the same voters are against | One operator with three stores could vote against all its neighbours at once. |
| only let pages do without keepers that were given up | The dead would keep their serials. |

**Tests.** `two_dead_stores_are_voted_out_though_fewer_than_three_operators_are_left`, and `one_operator_votes_a_store_out_only_if…` for the limit.

## Survivors with no room never voted

**Found by** the same tester. Two of five stores died at 70% full. The three could not each hold everything, which a vote waits for, so pages stayed refused after `give-up`.

A page no longer depends on the vote. Each answer names the keepers that are given up, by the rule of a catch-up: on its own operator's word or two others', and one more on anybody's. A read is sure once a majority has answered,
and each of them names all the rest. One keeper that is given up does not excuse a second that is only away, since that one may hold the last honest copy.
A full keeper that is still catching up from an earlier group names none that it had heard there: it may have left a message to that one which a former keeper still has.
At first it named none at all, and a tester showed that a join then stopped pages again (`full_stores_serve_pages_when_a_store_joins_after_two_were_given_up`).

**Tests.** `three_full_stores_serve_pages_once…` and `four_full_stores_serve_pages_once_the_fifth_is_given_up_though_some_cannot_catch_up`. **Cost.** One byte in each answer.

## A replacement waited for a vote that waited for it

**Found by** a tester's remark and by reading, and then shown in the simulator. A replacement with the dead store's serial stayed unlisted for good, though its health check said that `give-up` would do.

| why no vote came | fix | test |
|---|---|---|
| One of three survivors was retiring, so there were never three homes. It could not go before the replacement came. | One vote of a live store now frees a serial, and the first fellow that is not silent casts it at `give-up`. | `a_survivor_that_is_leaving_keeps_no_replacement_out` |
| The survivors were full, and the room that they needed was the replacement's. | The same. | `replacements_take_the_serials_of_dead_stores_among_full_ones` |

**Wrong at first,** as a tester of the fix showed. All voted at once beside a retiring survivor, which left full stores unready. That is undone (`full_stores_stay_ready_after_give_up…`).
And the one voter could be a store that was down (`a_replacement_takes_a_dead_stores_serial_among_full_ones_whichever_other_is_down`).

**Cost.** A replacement that brings too little room leaves full keepers unready, as any such newcomer does. A second store that was given a used serial by mistake displaces the first after one vote, where it took three. The first then hands over as any former keeper does.
Voting out a store that is given up takes two votes that wait for safety, not three.

## What is left

With no replacement, a dead store stays listed among full ones (`a_dead_store_is_voted_out_though_nobody_has_room…`, expected to fail). That is the better of two states. While it is listed, the rest are ready and serve
pages and streams. The next group could be ready only with three copies of what the dead one held, for which there is no room, so the vote would stop its streams.

If three or more stores die and leave fewer than three operators, the vote needs a new store of a third. Two operators that vote three out look like two that take the network over:
they sign the same ballots whether the three are dead or running, and a node that joins later has only those to go by. Counting them would give two operators every copy of every message.
A tester of the fix met that with six stores. The health check now names the remedy, and `so_are_three` is expected to fail.
