# `AFTER` skipped in silence where the stores cannot tell what a reader had

**Found by** reading the code. Each case was then scripted, in `readers/undated.rs` unless it says otherwise.

| case | the script showed | now |
|---|---|---|
| One or two cut-off keepers showed the named message. It came over 5 s into the cut, has a fast stamp, or is named by its time. | A skip, during the cut and after it. | A warning, unless three keepers can have taken it from its sender. |
| A home took it just after its return, before it had copied what it missed. | The backlog was given for 5 s only. | All that this home copied later is given. |
| The home that missed it is not read. | A skip, until a spare has copied what that home had. | The other homes are read from 5 s before in its place. |
| All its holders were replaced within seconds. | No skip: the late message's dates drift with its own. | It is given, with the warning. |
| A reader paused between answers over chapters (`paging_on.rs`). | A skip, if the next answer ended with a message from a slow clock. | An answer goes on with laps for at most 10 s, and then begins them anew. |
| Its stream had gone on for over 15 s without one chapter (`outages.rs`). | A skip. | The node notes each such hold-up, and reads that part from where the stream stood. |

**Wrong guess.** That the copies of a cut-off keeper show what it lacked. After 16 s they are dated back to before the named message, so only a warning is sound.

**Cost.** `LATE_MESSAGES` comes in vain for a named message from before its home's disk was replaced. So it does for a time that names none while a home is down, or slow: in 3 of 900 reads at 2% loss.
A tester of the fix also got it for acknowledged messages: for 15 to 60% of them after two stores were added, and in 59 of 360 polls while one store at a time was paused. Only today's keepers count, and no silent spare. The fix stays, since a skip is worse (`naming_an_acknowledged_message_brings_no_warning_while_a_spare_that_took_it_is_down`, expected to fail).
A first answer repeats a returning home's backlog, and up to 20 s more of a part that was held up.

`naming_a_live_message_skips_nothing_though_one_part_of_the_stream_was_seconds_behind` then showed no skip in 81 more seeds, with at most 4% of its reads refused. `a_first_answer_repeats_at_most…` bounds the repeats.

## What is left

A home that was away for over 16 s still hides what it missed (`what_a_home_has_missed_in_a_long_cut_before_the_named_message_is_not_skipped`, expected to fail). A tester once saw `LATEST` skip three messages as two paused stores woke, and not in nine more runs.

Only the reader's node knows of a hold-up, and it forgets at a restart (`naming_a_message_gives_what_a_cut_off_chapter_took_though_the_node_has_restarted_since`, expected to fail). Nor does it know of one that its stream never noticed.
The stores hold the same whether that stream was held up or not. These were weighed on paper:

| option | why not |
|---|---|
| a stream gives nothing while any part is held up | Three dead keepers of an old chapter would silence a channel whose publishes succeed, until they return. |
| a warning for every message from before the node's start | Each client would get one at each restart, which is when they all ask. |
| the `msgid` carries the stream's place | It must be the same for every reader. |
