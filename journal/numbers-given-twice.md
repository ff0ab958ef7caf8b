# Numbers that were given out twice

**Problem.** The outside check set one node's clock two minutes ahead for 3 s, and then cut its power. Afterwards `updates` skipped 10 of 46 messages, and did not say `rebuilt`.
A timeline's numbers follow the clock, and its commits are not synced. We had counted on the clock to start each run above the numbers that a power cut took. Behind them, it gave them out again.

| option | cost | chosen |
|---|---|---|
| Sync every commit. | A busy node would wait for the disk between any two batches. Not measured. | no |
| Start each run an hour above the last saved number. | Numbers would leave the clock, on which a lost file's cursors depend. A step of over an hour would still break it. | no |
| Sync before telling of a number that is 250,000 above the last synced one, and start beyond that. | At most four syncs a second, and one for each message on a quiet node. | **yes** |

A test runs a timeline under `strace`, and cuts SQLite's log back to its last sync. Without the sync, 1,125,000 numbers are given out again.

## A file that is removed

It has no such bound. Its cursors were told apart by the clock alone, so one from a clock three minutes ahead was believed once that time had passed. A test on real nodes skipped a message, with no `rebuilt`.

| option | verdict |
|---|---|
| Keep the highest number in `accounts.db`. | On paper: it fails with an old copy of that file, and for a cursor of another node. |
| Give each file its own last digits. | On paper: a microsecond has too few to spare, so one cursor in a few hundred would pass. |
| **Count up by one, from the time plus a random 52 bits that the file keeps.** | Chosen. A file that has given a billion numbers believes a foreign cursor once in four million times. |

I had taken it that numbers must follow the clock. Only their start must, so that a restored file begins beyond what it has lost. A cursor in the gap between two runs is now foreign too, unless a power cut may have taken it.
A restored file keeps its random part. So there a lost run from a fast clock could still be mistaken, if the two began within as many microseconds as they have numbers.

The same change removes nearly all syncs: one at a start, and one for each 250,000 numbers. A power cut would then more often take the last writes, and give `rebuilt`, so the engine also [syncs at each tick](a-mark-waits-for-its-sync.md).
