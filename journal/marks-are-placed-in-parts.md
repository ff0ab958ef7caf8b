# After a lost file, marks are placed in parts

**Found by** the stress tester, a model (N113, `rebuild_of_marks_stops_all_rooms`). With 6,000 members and 100,000 messages, a node that had lost `rooms.db` refused all rooms for 60 to 90 s.

**Causes.** Four things cost members times messages, and the first three ran in one turn.

| what | now |
|---|---|
| Each mark's digests were summed anew. | They come from the cache, and marks are taken in the order of their times, so that it hits. |
| If a digest differed, each mark read its whole span. | The span's first messages are cached with it. |
| The search for retries read all that was published after the mark, or after the join. | Retries have an index of their own, which the first start builds. |
| Each message of the history was compared with every member's join. | With the earliest. |

The room also stays busy until its marks are placed, 16 at a time, as it does for a backlog.

**Test.** `after_a_lost_file_marks_are_placed_a_few_in_a_round_…` bounds SQLite's instructions for each member, and for the largest round.

**The case** also demanded that the room be read within 20 s, and began to call other rooms only then. That judged the machine: the mended node took 12 s on three cores, and 21 s when it shared them with three other cases. It now calls other rooms from the start, and the test above bounds the work.

**The set-up's `503`.** One run of this case was refused a new user, at about the 1,500th, since the network had not stored her within 6 s. We looked for a cost that grows, and found none: 4,000 users on a busy disk took 20 to 90 ms each from first to last, and none over 1 s. Runs of 6,000, 10,000 and 20,000 had no refusal.
A stalled disk would explain it, and the refusal frees the name. So set-ups now retry, as a client would.
