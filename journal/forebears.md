# Pages had holes while slow stores of one family handed over

**Found by** reasoning about [the limit on claimants](merging-before-handover.md#readers-missed-what-was-merged-later), and shown in the simulator.

**How it showed.** Three restored stores of one family acknowledged messages apart, and handed them over at 10 kB/s. Complete pages soon lacked what was yet to come.

**Cause.** Keepers could not tell them from three that a member had made up, so reads waited for them only briefly.

**Wrong at first: that no rule could mend it.** Both kinds send the same bytes, but the keepers can know more than the claimants tell them.

**Fix.** A keeper remembers the last 64 groups that served each span, its *forebears*. One that catches up takes those that two sources name, so one liar can add none.
Three claimants of one such group are believed as three families are, since the guarantees assume that no three keepers of a topic collude.

**Tests.** `nor_if_they_are_all_of_one_family`, and `one_store_cannot_make_a_group_up`. The test of the 30 s limit, `former_keepers_that_bring_next_to_nothing…`, used the same true former keepers, and so asked for the holes.
`posers_that_bring_next_to_nothing…` has replaced it, with the same limits and stores that never kept the span.

**Cost.** Three stores that once kept a span together can have its reads refused until they are revoked, even if one member runs them all. The saved state and a source's answer grow by up to 2.6 KB for each span.

**What is left.** Groups from before this release are not known. Nor are stores that joined the restored ones and took over while they were apart.

For those no rule exists. All that the rest ever see of such stores is their own signatures and messages, and a member can produce the same with three that never mean to send the rest.
Keepers that serve a page by some time give a hole in the first case, and those that never do let that member stop the topic. Each line that is drawn leaves one of the two:

| slow stores that are not known as forebears | what happens | the test that is expected to fail |
|---|---|---|
| of one or two families, beside ready keepers | pages have holes | `nor_if_they_took_over_while_apart` |
| of three families | pages are refused until they are revoked | `posers_of_three_families_stop_reads_only_briefly` |
| beside keepers that catch up | the same | `posers_that_meet_keepers_which_catch_up_stop_reads_only_briefly` |

The first draft of the posers' test was that last case: the departure of a member's stores makes their neighbours catch up, so it can bring that about. The second row stays, because a refusal is better than a hole. The last [has since been mended](slow-claimants-beside-a-catch-up.md).
