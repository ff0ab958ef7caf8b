# Two trial seeds that still fail

**Found by** the last sweep of fresh seeds. Their traces were read, their causes were not traced, and no fix was tried. Each has a test that replays it and is expected to fail, so a change to the core's timing can make it pass with the bug still there.

| seed | what the trace shows |
|---|---|
| 9504761 | Three nodes had had clocks that were 15,000 days slow, and one of them stored a publish under such a date. A store that had just joined, with a right clock, copied it with that date, so it counted as expired there. Three seconds later it took a copy with the right one. Three other stores held it rightly by then. Commit 1d39ab1 does the same. |
| 9506203 | A publish reached one keeper of a chapter, and its node never answered. Two keepers copied it 4 s later, one of them a liar. History has it, and one stream never gave it. It was not run on earlier commits, so it may be new. |

## Traced

Any new frame changes a seed, so each of these, and [a third](a-failed-publish-among-starved-keepers.md), is now a script of its cause. Each script was seen to fail.

| seed | cause | script |
|---|---|---|
| 9504761 | A new store's count of time begins at the lowest that it hears, and one fellow's was wild. With another unheard, the middle count stayed wild too. The floor under a copy's date went by that count alone, though two fellows had told the right one. | `a_newcomer_dates_no_copy_by_one_fellows_wild_count` |
| 9506203 | The chapter closed at about 182.8 s. One keeper had the publish at 180.0, and two at 184.1. The liar said 180.1, so two seemed to have had it in time, and nobody carried it home. | `a_failed_publish_is_carried_home_though_a_liar_also_says_that_it_had_it_in_time` |
| 9501341 | The fetch waited 9 s in the holder's queue, so the copy was 15.7 s old and was dated back. That it was not new means that no jury sat, and that no home was sure to have held everything. | `a_cursor_gets_a_failed_publish_that_spreads_while_two_keepers_are_starved` |

**Wrong guess: that killing two keepers would stand for starving them.** Readers must then ask the lone holder, and get the message. The two must answer readers, and not their fellows.

**Fixes.** The floor under a copy's date also goes by the count that two fellows have told. It takes three timely copies to end the search for a stray. The third needed [settled copies](settled-copies.md).
