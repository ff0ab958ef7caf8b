# Tests that were deleted or loosened

Every test that lost a line between 4ed7657 and d4201c9 was compared with its old form, and so were four older cases. The old form was run wherever the difference could matter.

| test | what had happened | outcome |
|---|---|---|
| `a_relay_cannot_have_a_message_acknowledged_in_another_chapter` | deleted | Restored unchanged. |
| three tests of cursors from one keeper of three, or two of four | moved to groups of five | Restored in `readers/minorities.rs`, with partial pages. |
| `one_keeper_cannot_withhold_a_message` | deleted when a stream got one feed | The test was right. It is restored, and was failing at d4201c9. |
| the bound on repeats in `scenarios/laps.rs` | raised from none to the whole backlog, after two homes fail | The old bound was wrong. One home is then left that knows what was read, and to meet the bound a reader must take its word, with which a liar can hide a message. Repeats are allowed, and holes are not. After one failure the bound is still none without loss. |
| the trials' check of refusals | let a page be `Unconfirmed` beside two hurt stores | Needed: see [reading four keepers](reading-four-keepers.md). Eight scripted tests changed for the same reason, and ask for a whole partial page too. |
| the same check | let such a page run out of time, after seed 720827 failed | The test was right. That page was refused as unreachable after 8.5 s, with three keepers up throughout and four at the end. |
| the turnover trial | emptied only founding stores | Needless: 800 seeds pass with the old choice. |
| `no_page_says_expired_because_the_first_stores_began_with_their_clocks_ahead` | left out with its fix | Restored. |
| `one_stores_short_retention_makes_no_reader_hear_of_expiry` | no longer shortened the retention of a store that had run | That case is restored. |
| a fenced keeper's return, and three of four that all rebooted | asserted the wait that remains, or nothing | Both waits are needed, and each has a test that is expected to fail. |
