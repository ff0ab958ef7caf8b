# A root asks for a retry that a witness reports first

**Found by** a model, testing [the last fix](a-retry-after-a-copy.md) (`slow_root_drops_a_retry`).

**How it showed.** A spare was off, and two homes took 300 ms to sync. Up to 19 of 64 streams never gave an acknowledged retry that followed repair's copy of the failed try.

**Cause.** A root had two rules for what is news. The one for passing a record on knew that a publish after a copy is a retry. The one for fetching a record from a witness did not.
With a spare away, the homes report within 250 ms, and without records. So the root took such a report, noted the retry as gone by, and had nothing to pass on. Its own arrival was then no news.

**Fix.** Both use one rule, `Recent::is_news_to_root`. And such a retry counts as gone by only once its record has, so an answer that lacks it leaves it news for the next keeper.

**Test.** `…though_a_witness_reports_it_before_the_root_has_it`, which failed at 6 of 21 timings.

**Cost.** One more request to a witness in that race. The wire is unchanged.

**Wrong guesses.** The first test held up only the homes' disks, and passed without the fix. The live spare's disk must be slow too, since a spare sends its records along.
