# Two dead stores kept each other listed

**Found by** a tester of the operator's tools.

**How it showed.** Five stores had four operators, and two died. `give-up` succeeded for both, every health check was good, and every page was refused for as long as anybody watched.

**Cause.** A vote needs three operators, if the store has that many others around it. The other dead store's operator was one of the three. Since a whole page needs four keepers, it had come to depend on that vote.

**Fix.** A store is also out once all other live stores but one have voted, if those are three. Such voters are three keepers of every group, so colluding they could do worse already.

| option, only reasoned about | why not |
|---|---|
| leave out the operators that the same voters are against | One operator with three stores could vote against all its neighbours at once. |
| let a page do without a keeper that was given up | A keeper may have only a liar's word for that. The dead would also keep their serials. |

**Tests.** `two_dead_stores_are_voted_out_though_fewer_than_three_operators_are_left`, and `one_operator_votes_a_store_out_only_if…` for the limit.

**What is left.** If three or more stores die and leave fewer than three operators, the vote needs a new store of a third. Two operators that vote three out look like two that take the network over.
