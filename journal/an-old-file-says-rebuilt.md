# A room that is read again is told in full, and under `rebuilt`

**Found by** the tester of operators' tools, a model, twice.

| how it showed | cause | fix | case |
|---|---|---|---|
| After an old data folder was restored, ten messages came again with no `rebuilt`. | The one answer that said so came before the rooms were read again, since the file had read them once. | A cursor that the file did not give waits for this start's read. | `updates_repeat_after_restore` |
| After an old `accounts.db` was restored, an edit never came. | The node dropped the room and read it again, and numbered the message below the cursor. | A dropped room is [no longer inherited](history-that-is-newer-than-its-file.md). | `reread_room_drops_edit` |

**Cost.** Such a cursor gets `503` until every room of its account has been read.
