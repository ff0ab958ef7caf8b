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

**Tests.** `so_they_do_for_listed_stores_that_took_over_unseen`, and those in the simulator's `regrouping/heirs.rs`.

**Cost.** Such newcomers refuse the span until the heirs answer, or are given up. The saved state, a source's answer and a farewell each have a list more. A farewell grows by about 500 bytes, and by 4.5 KB at most.

**The fix's own gap.** Its tester once got holes after a relay had been cut off while the network had only two stores. Such a group never has three keepers that forget. Its heirs are now followed if all that it has may have forgotten (`so_they_do_if_the_relay_has_known_only…`, which failed in one seed of eight). The real case showed in one run of four, so no rerun can confirm the fix.

**What is left.** A store names only its last 64 groups of heirs, and none that it had under an earlier release. It takes three such keepers of one group to bring the fault back.
