# The log's end is noted beside it

**Problem.** Three keepers that each got an older `log/` served whole pages that lacked 48 of 96 acknowledged messages. That took a power cut (`three_old_logs_serve_a_hole`), or a kill just after the first start (`killed_start_hides_an_old_log`).

**Cause.** Only shared memory knew how far the log had come. The saved state's watermark trails by seconds, and says nothing of old messages that were copied. What a start had found was kept in memory too.

| option | verdict |
|---|---|
| Save the open segment's inode and time of birth in `state.redb`. | Not enough. `cp -a backup/. log/`, `rsync --inplace` and a file system's rollback keep both: `old_logs_overwrite_in_place`. It would also take a folder that was moved whole for damage. |
| Sync the log's end with each batch. | Reasoned: exact only if it follows the log's own sync, since an end that is ahead looks like a loss. That is two syncs in a row for each publish. |
| Compare a segment's times of change and of modification. | Reasoned: a `chown -R` after a power cut would have a whole group refuse reads. |
| **A file beside the log: written after each batch, synced each second, and with the segment's birth, which is synced at once.** | Kept. |

The end is a segment's number and length, so a log that lacks only copies shows too. It is compared with the length that the log itself believes in. So a segment that was cut short stays counted damage, which ends when the file is back.
The file names its own birth, and a folder that was copied whole is judged by the end alone. A stop leaves an exact end and no birth, so a log can be moved. That the log went back stays in the file until the store is ready.

**What each part gains.** The end catches every restore after a kill, and after a power cut that comes over a second after the first append which the backup lacks. The birth closes that second for any restore that makes new files.
The resume note now names the state that was found until the first save, which serves a folder that 0.4.0 left.

**Left.** Three backups that are written over the logs in place, where the power failed within a second of the first append that they lack. Those are the bytes of a power cut just before it.

**Cost.** One write of 256 bytes for each batch, and one sync in each second that has any. No publish waits for a sync, except the first of a segment or a process.
A whole log that is moved to another disk after a power cut counts as damaged, and three such in a group need `give-up`.
A folder that is copied while its store runs may have an end beyond its log. It then counts as damaged, and not merely as old, which is true of it.
