# One fellow's word gives up one keeper

**Found by** reading the code.

**How it showed.** C and D were cut off, and A said that its operator had given both up. B lost power, and went on without them. Had B's disk been lost too, a message of B, C and D would have been in no page.

**Cause.** Fellows took such a word for two keepers of today's group, and for any number of an earlier one. Nothing tells it from a true one.

**Fix.** A liar counts as one lost disk, so its word may stand for one. In each group that a catch-up must hear, one keeper may rest on hearsay. Any other needs the store's own operator,
or the stores of two operators that each say so first-hand. Of three holders, one may then be wrongly passed over and one lost, and the third answers.

**Tests.** `one_fellows_word_does_not_give_keepers_up`, `a_second_keeper_is_given_up_on_a_second_operators_word`, and `a_group_that_waits_for_one_store…` for the usual case.

**Cost.** With two keepers of one group dead, `give-up` must be run on two stores. Beats and the saved state list what the store's own operator gave up. What was given up before the upgrade counts as hearsay.

**Not chosen.** Signing the word shows who said it, and not that it is true.
