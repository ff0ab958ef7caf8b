# An undated export says what it had

**Problem.** An export of 0.3.0 has no dates, so the account's backup overruled changes that its node had not published (`old_export_loses_to_backup`). The warning named none, and the page and the Python client dropped it.

**Letting the export win is as wrong.** One that says *Present* beside a backup that says *Former* has the same form as one that says *dan* beside a backup that says *Daniel*, and the manual promises that the second gains the later name.
The backup's history does not help, since a first name is never published. The times of joins and marks bound the export's age only from one side, and only for somebody who has rooms.

**Decision.** Joins and leaves are in the backup before they are answered, so only the name and the ignored people are at stake. The answer gives both, and every client shows it. The key is never refused.
The case now demands that each change holds or is named. An import into the same account also dropped rooms and ignored people of which the backup knew nothing, and now adds them.

**A second look** tried to date the export by the backup's whole history: if it fits no state that the account has had, it has changes that were never published, and wins.
That would pass the case, but only because the case changes a name and an ignored person together. A new name alone fits the first state, whose name is unknown, and `tools/check/people.py` demands that the backup win there. So it was not built, and the case stays open.

**A restart after such an import** put a moderator out of a room (`restart_after_older_export_puts_out`). That the account came from 0.3.0 and had yet to read its backup was known only in memory. It is now saved with the account.
