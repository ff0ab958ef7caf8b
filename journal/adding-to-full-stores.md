# Adding stores to full ones

**Found by** the outside check of 4ed7657.

**How it showed.** Three full stores got four more of the same size. The new ones filled with old messages at once.

**Fourth copies.** A home copied everything, even what three others held. While a fellow is full it now makes no fourth copy (`stores_that_are_added_to_full_ones_make_no_fourth_copy`).
Its comparisons cost more meanwhile, as those of a spare that stands in do. On real processes 119 of 128 topics then took publishes, and a message had 5.7 copies.

**Nothing was freed.** A full store kept the spans that it had handed over, so a group with three such stores took no publish: 72 of 128 topics, after three stores were added to three.
A ready store now tells its log which spans it keeps or has yet to hand over. Above 80% of its cap, the log writes each segment again without the rest. The new segment takes the old one's place under
the lock that a change of spans takes, so a catch-up never counts on a copy that is about to go. The tests are `doubling_the_stores_cures_full_ones`, `full_stores_that_free_what_they_handed_over…`
and those in `store/tests/log/shedding.rs`.

Reading that code again found two faults, neither of which was seen to lose a message.

| fault | fix | test |
|---|---|---|
| A store dropped a span before it had saved that it no longer kept it. After a crash it would have been ready there, and passed for whole if the old group came back. | The log is given the spans only while no save is unfinished. | `a_full_store_frees_nothing_until…` |
| A span that came back in the middle of a rewrite left rows in the index of the abandoned segment. They made a topic look heavier. | The new index is built apart. | `a_span_that_comes_back_while…` |

A store that has dropped a span is as good as one that left and was destroyed, except that it still answers. So half the turnover trials now drop each span as soon as it is handed over.

**Full stores that never caught up.** Testers of the operator's manual, the promises and the core all found old stores at 99% and `503` for good, once others had joined. There were two causes.

| cause | fix | test |
|---|---|---|
| Nothing was freed while any span caught up, and that span had no room. | Spans that catch up count among those kept. | `five_full_stores_are_ready_beside_seven_new_ones` |
| Three sources that agreed were left out of a listing. What a fourth listed then seemed to have one copy, and was copied. | All that differ from us are listed, if any is. | `…beside_three_new_ones` |

Handing over without waiting for a keeper that is stuck was tried, changed nothing in 16 cases, and was undone.

Chapters were not enough: after three more rounds of publishes, 37 topics were still refused.

**Tiny stores.** Three stores of 10 MB beside three of 20 GB made groups that could not hold a third copy of anything. A store under 1/32 of the median now stays out of the directory if it
would leave a group fewer than three larger keepers (`three_tiny_stores_stop_no_topic`). Smaller differences are what further places are for.

**Cost.** Appends wait while a segment is written again, and the log passes its cap by that segment meanwhile. A crash then left its messages on the disk twice until they expired, as reading the code showed. A segment that is weighed now also drops the frames that another has, and one lookup finds that other (`what_a_crash_has_left_in_two_segments_is_freed`). No format changes.

**What is left.** Tiny stores that are listed already, that join at the same moment, or whose larger fellows leave, can still make such a group. One of them must then leave.

## A full home named no chapter

A test of chapters failed on 5 seeds of 60, as the ring changed under a home that was full. Its keepers could not catch up, so they refused pointers too, and the topic took no publish.

A keeper whose merge has failed only for room now takes whatever writes still fit. That needs the same sources as being ready, so the earlier groups are fenced. It also needs a sound disk, since one that is new
to the span passes for whole only while it has taken nothing. The test is `keepers_that_have_no_room_to_catch_up_take_pointers_to_chapters`, and all 60 seeds pass.

Passing over what a jury finds unacknowledged was only reasoned about: one lying juror would then cost a copy. Full keepers that lose power still take no pointer.

That shifted the timing of `full_stores_serve_no_hole_after_one_is_revoked_and_two_have_lost_their_disks`, which then showed a false cause: a page that a full keeper refused said that two keepers did not answer. It now says that a keeper is full.

## Full keepers that were never ready again

**Found by** the same testers. After one store had joined five full ones, what refused publishes had left on one or two keepers had no room for a third copy, and so kept the others from being ready.

A keeper that has found no room now merges again, and passes over a message if no group has three holders of it. That needs every store of every group that any source remembers to have answered from a whole disk.
An acknowledged message then shows three holders, or two if a liar hides its copy. So one with two is passed over only once two of today's keepers hold it. A read then meets an honest copy, as it did before the change.

**Wrong at first, on paper.** A keeper that was ready stood for the groups before it, as in any catch-up. It can be the only one that has copied from such a group, and its messages then seem to have one holder.

**Tests.** `five_full_stores_are_ready_beside_one_new_one`, and `every_acknowledged_message_has_three_copies_or…`. The test of pointers above now has a dead store too, since its keepers would otherwise be ready.

**What is left.** Full keepers stay unready after a change of group while one of those stores is away or has lost data, or once they have lost power. They cannot tell refused messages from lost ones then (`five_full_stores_are_ready_beside_one_new_one_after_a_power_cut`, which is expected to fail). Pages are served while all keepers are up.

**Why they cannot be ready.** Take two runs, in which all lose power and one keeper holds a message that no other has room for. In the first it was refused. In the second three acknowledged it, and two of them
started on disks from just before. Every disk holds the same bytes in both. Ready keepers serve a page without any one of them, so in the second run that page has a hole, with only two disks lost.

Passing over what is older than every disk's last arrival was only reasoned about. A copy keeps its source's date, so a disk can be later than a message and still be from before it copied that.

## A replacement that is no larger

**Found by** a tester of those fixes. Two of five full stores died and were given up, and the other three served. A replacement of the same size took one serial, and all four were then unready, and refused streams.
Pages stay whole, and larger stores end it (`full_stores_beside_two_dead_ones_are_ready_once_three_larger_ones_have_joined`).

**Not fixed** (`full_stores_stay_ready_beside_a_replacement_that_is_no_larger`, expected to fail). Both ways out were only reasoned about.

| option | verdict |
|---|---|
| the survivors go on counting the dead stores' copies | A keeper that has been ready stands for the earlier group. A later catch-up could then take the replacement and two survivors for a majority, while only the third has some message. |
| a replacement stays unlisted unless it brings enough room | It cannot know what it will have to hold, and of several small ones that are enough together none would be first. |

## A second reading of those arguments

A model that wrote none of them tried to refute each, by reading. All stand.

| state | the attempt | why it fails |
|---|---|---|
| unready after a power cut | Take a message that no disk has marked as settled for a refused one. | A message that was acknowledged in the last seconds before the cut has no mark either. |
| the same | Keep more room back for copies. | That only moves the point: copies fill that room too, and failed publishes have no bound. |
| unready beside a replacement that is no larger | Be ready with two copies, as the survivors were before. | They were ready in a group whose every read had to hear all three. Beside the replacement, a majority can leave out a message's only holder. |
| pages refused while a revoked store's last copies fit nowhere | Let readers ask the revoked store. | It is the only holder, and is not trusted. A page would be whole on its word alone. |
