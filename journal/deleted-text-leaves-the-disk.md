# Expired and retracted text leaves `rooms.db`

**Problem.** After 40 MB had expired, the file took 46 MB, and a search of its bytes found 1,260 texts (`rooms_db_never_shrinks`). A deleted message was only hidden. Now it takes under 1 MB and has none.

| where text stayed | now |
|---|---|
| free pages | SQLite zeroes them (`secure_delete`), and gives them back at each commit (`auto_vacuum`). An older file is written anew once. |
| the rows of deleted messages, and of their edits | The text gives way to as many dashes as it had lines, since IRC redacts line by line. A checksum takes the signature's place. |
| the search index | It only lists deleted rows. When it has any, it is merged whole, in the engine's turns, and then rests 16 s for each megabyte. |
| the log | It is emptied within 2 s of any of these, unless somebody is reading. |

**Costs,** for 30,000 messages of about 200 B in commits of ten, in three alternating runs on a busy machine:

| | storing, s | written, MB | expiring a tenth, ms |
|---|---|---|---|
| neither setting | 4.8 to 6.1 | 759 | 294 to 339 |
| zeroing alone | 5.2 to 5.8 | 797 | 330 to 373, and once 1,471 |
| shrinking alone | 4.9 to 5.8 | 750 | 319 to 384 |
| both | 4.8 to 6.4 | 749 | 345 to 392 |

One merge of that index takes 0.12 to 0.15 s, and writes 10 MB. Writing the 23 MB file anew takes 0.2 s, so about 10 s a gigabyte.

**Weighed, and not built.**

- FTS5's own `secure-delete` must be told a row's words. It would need a second copy of all text, and a new index at the upgrade.
- `incremental_vacuum` as a chore. Shrinking at each commit cost nothing that could be measured, and needs no code.
- Erasing what a moderator has deleted. An `undo`, or a removal that crosses it, shows it again, and a node cannot fetch one message by its id.
  Every member's node would read the whole room again from its quota, and lack the message meanwhile. So that text stays until it expires, as it does on the stores.
