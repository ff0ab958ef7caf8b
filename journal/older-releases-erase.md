# Starting 0.1.0 erased everything since the upgrade

**Found by** the outside check of 4ed7657.

**How it showed.** Three stores were upgraded, took 300 messages, and ran 0.1.0 again for a second. Those 300 were then on no disk, with no warning.

**Cause.** Records had become format 2, but the log's manifest and `state.redb` still said 1. So 0.1.0 opened the folder, could not parse the new
records, took them for a torn tail and cut them off.

**Fix.** Both now say 2, and every earlier release refuses either before it touches the log. Two marks, since the state file may be lost alone.
The manifest is rewritten as the log opens, though nothing else in it has changed. And the cause cannot come back through a forgotten number: a frame whose checksum
holds, but whose kind or record is unknown, stops the start.

That is asked only where a frame is due. In the search through a hole the bytes may be a sender's, who could otherwise keep a store from starting.

**Tests.** `no_earlier_release_opens_a_folder_that_this_one_has_run_on`, `a_whole_frame_of_a_later_format_is_refused_and_left_alone`. The first case was rerun with
both released programs: all 600 messages kept three copies.

**Cost.** There is no way back but a copy of the folder from before the upgrade. A folder that 4ed7657 wrote, and this release has not yet run on, is still open to 0.1.0.

**Changed test.** `a_log_of_a_later_format_is_refused_and_left_alone` now writes format 3, since 2 is today's.
