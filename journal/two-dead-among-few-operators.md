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
At first it named none at all, and a tester showed that a join then stopped pages again (`pages_go_on_when_a_store_joins_after_that`).

**Tests.** `three_full_stores_serve_pages_once…` and `four_do_once_the_fifth_is_given_up…`. **Cost.** One byte in each answer.

**What is left.** Dead stores stay listed until their fellows have room for three copies, and one that dies after a full keeper has heard it in the new group still stops pages. Neither has a test.
If three or more stores die and leave fewer than three operators, the vote needs a new store of a third. Two operators that vote three out look like two that take the network over.
A tester of the fix met that with six stores. The health check now names the remedy, and `so_are_three` is expected to fail.
