# A room's members share its counts

**Found by** the stress tester, a model (N112, `deletion_recounts_all_channels`). One deletion took 18 to 24 s to reach 2,000 followers of 100 channels, and a member's private room was 13 s late.

**Cause.** Each member had tallies of her own, and any deletion, edit or record of the log voided them all. Her next answer then read up to 999 rows of each channel: 80 million rows for one deletion.

| option | why not |
|---|---|
| Adjust each member's tallies by what has changed | A start or a large purge would still have everybody count. |
| Void only the channel that has changed | That is still members times 999 rows, and all of it in a room without channels. |
| **One list of positions for each channel, and one for each author in it** | Chosen. A count is the rank of her mark, less those of herself and of whom she ignores. |

The first two were not built. A list reaches back only as far as somebody has needed, and follows each message that comes or goes. All start afresh at a million entries.

Mentions go by the rules, so each is judged once for all members. A member's are sought again only if the rules have changed, or if the changed message names her or is by somebody who has.

**Measured** on three busy cores: the deletion reaches all in 0.5 s, and the private room is not late.

**What is left.** After a change of the rules each member reads her unread mentions' index entries again, folded ones too. One turn does that for one member, however many they are.

**Tests.** `after_a_deletion_an_edit_or_a_new_rule_…` counts SQLite's instructions. `memory_answers_as_the_file_does_…` compares the lists with fresh ones.

**A bug in it,** found by a model that tried to break the change (`late_message_leaves_a_folded_mention`). In slow mode a message that comes late can fold its author's next one, and a mere arrival dropped no verdict. Such a message now drops all of its room's.
