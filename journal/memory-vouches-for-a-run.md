# Only memory vouches that a publish never came

**Problem.** A node that has no row for a [numbered](the-node-stamps.md) retry takes it for new, if its first try went to a run whose log is whole. A file listed those runs, and inodes told a copy.
A backup that was written over the files, or a disk that was rolled back, kept them, and the retry was a second message (`numbered_retry_doubles_after_restore --in-place`).

**What the first look missed.** It said that such a disk has the bytes of a power cut, which is true. But nothing obliges a node to *serve* that retry after a power cut. It may refuse.

| option | verdict |
|---|---|
| Search the topic for the number's salt. | On paper. It reads ten minutes of a topic after each crash, and misses a try that only the fifth keeper has. |
| Compare the files' times of change. | On paper. A file system's rollback keeps them. |
| **The list of runs is in shared memory, with the number of records in each file of the log.** | Chosen. A start keeps the list only if it finds all of those. |
| The same, and a clean stop leaves the list in the folder. | On paper. A second try could then be stored in the next run, and a third meet that folder again. |

The file `runs`, its births and its sync for each new file of the log are gone. So is the separate rule for a damaged record, which now just shortens its file. The case passes with and without a power cut.

**Cost.** One write to shared memory for each sync of the log. After a restart of the machine, or of a container without `--ipc host`, a publish that was in doubt and had not reached the disk is reported as unconfirmed, and not sent.
One that had reached the disk is still retried. The Rust client gives up after 30 s anyway, which few machines restart in.

**Left.** A machine whose memory is rolled back too cannot know. And a key does not say that it is a retry, so it does not outlast its data folder.
