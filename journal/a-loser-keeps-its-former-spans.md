# A loser keeps its former spans until the loss is over

**Found by** a tester, a model.

**How it showed.** Three stores lost the same messages, and eleven more joined. All three then put their files back. Up to 11 of the 14 went on refusing reads.

**Cause.** The three had handed most spans over, and forgotten them. So nobody could tell those spans' keepers that the files were back, or give them the messages.

**Fix.** Keepers do not tell a former keeper that they have merged from it while it is among their losers, and still in the directory. So it stays a former keeper.
It drops out on the same proof as a keeper, once it has caught up in its own spans. The keepers then merge from it, strike it out and let it go.

**Tests.** `former_losers_are_never_struck_out`, which fails without it, and `the_files_of_a_loser_end_the_refusal_in_spans_that_it_no_longer_keeps`.

**Cost.** While reads are refused, a loser keeps its links to those spans' keepers, and cannot free their messages if it is full. One that leaves hands over as before.

**Wrong guess.** That keepers could just ask a store outside their group. One that has forgotten the span [proves nothing](only-who-remembers-a-loss-can-end-it.md), and may have freed its messages.

## The refusals that stay

Each ends with `give-up`. No fix was built, since none of these was sure to be safe:

| case | what a fix lacks |
|---|---|
| `replaced_log_goes_on_refusing` | The backup lacks what came during the refusal. That is safe only if the other losers have lost nothing since, and the list does not date their losses. |
| `loss_outlasts_retention` | An emptied log has no date for what it lost. A date from a clock that was slow at that start would end the refusal early. |
| `manifest_put_back_is_ignored` | The running log has written manifests of its own by then. A restart with the old ones ends the refusal, as health says, unless more was published meanwhile. |
