# A damaged row costs only its own room or account

**Found by** testers, models: the cases `damaged_rooms_db_is_not_named` and the one of a damaged account. One row that could not be decoded stopped every room of the node. The log blamed `rooms.db` for a row of `accounts.db`, and named no file for a damaged page.

**Cause.** Any failure to decode counted as a failure of the disk, and the rows of both files were loaded as one list.

**Fix.** Every error of a `Database` names its file. A row that fails is noted there, logged once, and never written.

| row | effect |
|---|---|
| a room's record, post, arrival or entry in `rooms` | The room gets no `Space`, so nothing writes to it. A post is met only when it is read: the engine then starts over at once, and the calls under way are refused for now. |
| an account or its owner | Its user is refused, and gets no new account. Its rooms and subscriptions are not cleared away. |
| a cursor, the read marks, the blocks, a subscription's progress | The node does without: it reads again, saves marks with the account, reviews all, or notifies from now on. |
| a subscription, a sign-up link, the key for Web Push | Only that stops. |
| a key of `saved` | It may have been any room's record, so all logs are read again. |

A record and a post must also hash to their ids, which catches a changed byte that still decodes.

**Left.** `file` and `runs` belong to all rooms, and so does a damaged page. Other changed values that still decode go unnoticed.

**Test.** `a_damaged_row_stays_and_costs_at_most_its_own_room_or_account`, and the two cases.

**Cost.** A post's read takes one more column.

**Wrong guess:** that skipping the row would do. Its user would then get a new account, and its rooms would be deleted as deserted.
