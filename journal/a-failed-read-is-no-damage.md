# A failed read of `rooms.db` is no damage, and a damaged file is kept

**Problem.** Three failed reads at a start emptied a sound `rooms.db`, and lost confirmed read marks (`read_error_empties_rooms_db`). SQLite reports `EIO` as corruption.
Three places believed it: the renewal, the salvage of marks before it, and the check of whether the log fits, which deleted the log.

| way to tell the two apart | verdict |
|---|---|
| Check the file again after a pause | Reasoned only. A guess from a timer, and it reads a whole large file. |
| Copy it with plain reads, and check the copy | Reasoned only. It needs twice the disk, on one that is failing. |
| Ask SQLite for the last `errno` of the file and of its log | Kept. It is the fact itself, and is asked only after an error. It takes one `unsafe` block. |

A failed read now pauses rooms for 2 s. A bad sector would pause them for ever, so the file is also renewed if one place fails both before and after the marks were read from it (`bad_sector_stops_rooms`).
If the sector is under the marks, rooms stay out of service, and the log names the file.

Nothing is destroyed. The new file is made under another name, and the old one and its log keep a name of their own. So does a log that does not fit.
The doubt that follows such a log is noted in an empty file before the log is moved, since a failure between the two steps forgot it.

**Test.** SQLite's `pread` is replaced, and each read of a start fails in turn: alone, with two more, and with all the rest. That is done to a sound file, to a damaged one and beside a foreign log.

**Wrong guess:** that telling the errors apart was all. The test then failed on all three. Each start wrote its new serial by way of the log, and a failed checkpoint left a log that did not fit.
A kill could do the same. The serial now goes straight into the file's header, while the log is empty.

**Outside readers.** That checkpoint also waited for any other program's read, and kept all rooms down. A start now takes a new serial only if it can lock the file for itself, and otherwise counts on.
A second restore from the abandoned line of that very file could then pass for fitting. A chain of serials across starts would close that, at the price of parsing the whole log.

**`rusqlite_migration` is not used.** Its latest version, 2.9.0, needs rusqlite 0.43, and we have 0.44.
