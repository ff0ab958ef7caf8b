# The keepers that knew where a span had gone had forgotten it

**Found by** a tester of [an earlier fix](every-store-revoked.md).

**How it showed.** A relay was cut off while three stores were replaced by three others. Eleven stores joined through it, and the successors were off when the cut healed.
The newcomers served complete pages that lacked up to 63 of 300 messages.

**Cause.** A catch-up learns of a group that it never saw from the three keepers which that group fenced. But they forget a span once they have handed it over.
Their farewells then passed for "everyone has answered". Writing the tests showed that nobody need leave: a store that was only displaced answered with nothing, to the same effect.

| option | verdict |
|---|---|
| wait for every listed store | Reasoned: a link to each, and one dead store anywhere would stop the span. |
| work out from the directory who may have kept the span | Reasoned: it does not say which stores the other side knew. |
| **a store remembers its *heirs*, the group that it handed each span to** | Chosen. It names them when it is asked, and in its farewell. |

Heirs count as an earlier group, and a later one that has been ready stands for them as for any. They are followed only if three keepers of a group may have forgotten the span, so one liar adds no wait.

**Tests.** `new_stores_wait_for_listed_stores_that_took_over_unseen`, and those in the simulator's `regrouping/heirs.rs`.

**Cost.** Such newcomers refuse the span until the heirs answer, or are given up. The saved state, a source's answer and a farewell each have a list more. A farewell grows by about 500 bytes, and by 4.5 KB at most.

**The fix's own gap.** Its tester once got holes after a relay had been cut off while the network had only two stores. Such a group never has three keepers that forget. Its heirs are now followed if all that it has may have forgotten (`newcomers_wait_for_stores_that_took_over_if_the_relay_has_known_only_the_first_one_or_two`, which failed in one seed of eight). The real case showed in one run of four, so no rerun can confirm the fix.

## Heirs that were forgotten

A store named only its last 64 groups of heirs, and a farewell only those that 64 stores make up. Three such keepers of one group brought the fault back.
Joins in turn hand over few spans each. But when 110 join three stores at once, those hand over about a hundred.

| option | verdict |
|---|---|
| remember all | Reasoned: a farewell goes to every node, so it needs some bound. |
| a new field for the highest generation forgotten | Reasoned: it changes the saved state, a source's answer and a signed record, and needs a command of its own. |
| **the forgotten count as one more group of heirs, with that generation, the whole ring, and one keeper that does not exist** | Chosen. No format changes. The wait, the health check and `give-up` work as for any store that is missing. |

It takes three keepers of one group, so a liar adds no wait. A keeper does not count where it still remembers keeping the span, or names later heirs. Otherwise any old store would hold up
a span that had merely been stable for long. The wait ends when a source has been ready since that group, as a true heir has.

**Tests.** Without the rule, `newcomers_wait_for_heirs_that_were_too_many_to_remember` finds a read that misses a message. The first try at it ran 200 whole nodes in the simulator, and had not ended after eight minutes.
The second started 60 newcomers and hoped, and passed without the fix. It now picks a forgotten span, and starts only its newcomers.

**Cost.** Such newcomers also wait in a span whose heirs were not among the forgotten, since only a generation is kept.

The first two releases noted no heirs, so a store that is upgraded from one counts all until then as forgotten (`…that_an_earlier_release_did_not_note`, which failed without that).

## What 0.2.0 forgot

A store that has run 0.2.0 cannot tell what it had forgotten by then, or never noted. 0.3.0 saved that state in its own format with no note (K4). So both formats are doubted, and a store that has noted the doubt saves the same layout as format 5.

| option | verdict |
|---|---|
| doubt only a list of exactly 64 | Reasoned: a later handover can shorten a list that has overflowed, and heirs from before 0.2.0 were never in it. |
| count as forgotten only what is older than the oldest named group | Reasoned: that release dropped heirs in the order of their handovers, which need not be that of their generations. |
| **count all up to the store's highest generation as forgotten** | Chosen, as for the first two releases. |

Its farewells left heirs out silently too. So a farewell now lists `ffffffff` among its stores even if no group names it, which 0.3.0 ignores. One without it may lack any heirs up to its last.

**The first fix, which was taken back,** doubted only 0.2.0's format, and so missed every store that had run 0.3.0 since. It also gave old farewells the highest generation of all, which no later group could stand for.

**Tests.** `…forgot_without_a_note` is no longer expected to fail. It writes the same bytes as before, which are 0.3.0's. Old farewells have only a unit test, `only_a_will_that_says_so_has_forgotten_no_heirs`.

**Cost.** A farewell grows by 32 bytes. Newcomers that find three upgraded keepers of a group without the span, and no store that has been ready in it since, also wait for `ffffffff`, until a true heir answers or it is given up.
That wait cannot be avoided: the three look the same whether or not they have forgotten an heir. 0.3.0 takes a state of format 5 for an empty one, and catches up.
