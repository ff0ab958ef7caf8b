# Three keepers slept, and dated publishes behind a cursor

**Found by** a script on five real stores. Three were suspended for 30 s, and a reader took a partial page from the other two. The three woke before their network, and acknowledged five messages
by a clock that had stood still. The reader's cursor and a stream from it skipped all five.

**Cause.** A keeper takes a fellow's clock to have run on since its last beat. Linux's monotonic clock does not count a suspend, and a paused virtual machine may have no clock that counts.

Only one kind of cursor rests on that. Three marks cover no more than the oldest, and any three keepers that acknowledge include one that gave a mark, whatever their clocks do.
An incomplete page covers no more than the cursor before it. That leaves a *first* cursor from one or two keepers. In the simulator, a stream from before the sleep missed nothing.

| option | verdict |
|---|---|
| a keeper dates a write only after recent word from two fellows | The first guess. Reasoned: three that wake together give each other fresh word of one stale clock, and without a clock that counts, old word looks recent. It would also need more beats, and late ones would stop writes. |
| take a step of the wall clock for a sleep | Reasoned: a virtual machine's is set seconds after it wakes, or never. |
| a first cursor from two keepers covers nothing | Reasoned: exact, but its reader gets the whole history again. |
| each answer says how far three keepers were heard to have come | Reasoned: exact, for a field more in each answer. Beats are rare, so that is minutes back too, and nothing after a restart. Not built. |
| **a first cursor from two keepers covers only up to five minutes before their marks** | Chosen. A keeper dates a publish only before three keepers' horizons, which lie five minutes beyond times that those really reached. |
| **and the node counts time by `CLOCK_BOOTTIME`** | Chosen too. A suspend is then a pause, which every timer and lease already handles. |

Neither sends a packet or refuses anything.

**Test.** `scenarios/sleep.rs` stops the sleepers' clocks altogether, so it tries the cursor's rule alone. Four of its six cases failed before.

**Cost.** After a first partial page from two keepers, messages of the five minutes before it may come as late ones.

## A sleep of over five minutes

A copy that counts as new is dated with no regard to horizons. If the two made one after the three had been paused for five minutes, their marks lay too far ahead.
A script showed it for one of three pairs of keepers: a cursor, and a stream from it, skipped an acknowledged message.

| option, all but the last on paper | verdict |
|---|---|
| make no such copy | It may be the second of an acknowledged message. |
| give no mark beyond the horizons | A keeper that has restarted knows none, so its partial pages would be empty. |
| **an answer whose mark lies beyond three keepers' horizon names that, and the five minutes count back from there** | Chosen. It costs one byte in each answer, and can only make a cursor cover less. |

**Cost.** If one of the two has restarted since the three went, a first cursor covers nothing, and its reader gets the history again.

**Wrong guess: that publishes in the two keepers' other groups would do the same.** Among twelve stores, three seeds missed nothing without the fix. We did not find out why.

**Test.** `a_first_cursor_misses_nothing_from_three_keepers_that_slept…` fails without it.
