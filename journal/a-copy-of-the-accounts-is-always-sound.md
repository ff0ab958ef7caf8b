# No byte of `accounts.db` changes, so any copy of it is sound

**Found by** the tester `outside`, a model (N29, `live_backup_is_torn`).

**How it showed.** A copy that was read in pieces while users made rooms mixed pages of several versions. After its restore, no user had their key.

**Cause.** The manual says to copy the files beside the config, at any time. SQLite changed this one in place.

**Fix.** The node works on a copy in memory. Up to 256 KiB, each commit writes a new SQLite file and renames it. Past that, a commit appends one line with a checksum after the last page,
and the file is written anew at 128 KiB a second on average, when the lines outgrow the pages, and at a start or a stop. A reader keeps the file that it opened, and any end of it is sound.
A start checks the pages and the lines. It drops a torn last line, and names any other damage and writes nothing.

| option | why not |
|---|---|
| A `backup` command, or a rule to stop first | Backups that follow the released manual would stay torn. |
| Write the whole file at each commit | The bytes written grow with the square of the accounts. |
| A live file in the data folder, and a snapshot now and then | A backup, or a node that loses its data folder, would lack confirmed keys. |
| A snapshot, and a second file of changes | The manual names one file, and two can be copied at different times. |
| A log of our own, with no SQLite pages | Operators' tools would stop reading it. |

None of those was built or measured.

**Cost.** Format 2, which 3d626c98 refuses. The file's size again in memory. Rooms wait while it is written anew. It caused two bugs: [a start on a full disk](a-start-needs-no-room-for-a-copy.md) and [a damaged end](damage-is-not-a-torn-line.md).
SQLite's own tools see only the pages, so on a running node with a file past 256 KiB they miss the last 8 s of changes for each MiB.

**Tests.** `a_slow_copy_of_a_busy_nodes_accounts_restores_each_that_it_had` on real processes, and `chat/database/tests.rs`.
