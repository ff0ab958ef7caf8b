# A confirmed read mark outlasts `rooms.db` (K20)

**Found by** a model, reading the manual, which said that losing the file loses the last minute's marks.

**Cause.** A mark was synced in `rooms.db` before its answer, and saved with its account once a minute.

| option, all but the last on paper | verdict |
|---|---|
| An entry of the account's backup | Each start reads the backup whole, and a reader moves a mark with every message. |
| A third file that is never synced | The cheapest, but one more file to back up, check and mend. |
| **Save the account in the round that syncs the marks** | Chosen. |

**Fix.** Marks wait for company, and are then committed to both files. The pause between two such rounds is five times what the last took, up to half a second. That rule has moved from the timeline to the engine, which sees both files.

**Test.** `a_read_mark_outlasts_a_kill_at_its_answer_and_the_loss_of_the_rooms`.

**Cost.** A commit of `accounts.db` for each such round, with each marking account's whole row. So `mark_read` takes longer on a slow disk, while marks keep to about a fifth of the engine's time. This was not timed.

**Left.** A mark is still lost with the whole machine, unless a sibling has its note. Channels' own marks are only in `rooms.db`.
