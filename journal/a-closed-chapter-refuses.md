# A closed chapter refuses

**Problem.** Readers leave a chapter for good, but its keepers did not know when it closed. They took late publishes, which then had to be [carried home](a-failed-publish-that-appears.md) to reach any stream.
So any member could put a message in history alone, by using up the limit on carrying. And a crash between a record and its note lost the note.

[A model](models/closed_chapters.py) tries each way in which one publish can meet a chapter's end: 12,400 cases, which are not equally likely. A miss is in history, and some reader never gets it.

| design | misses | with no keeper away | within the limit on carrying | cases in which a cursor cannot leave the chapter |
|---|---|---|---|---|
| as it was | 3,090 | 90 | 1,030 | 4,000 |
| keepers refuse late publishes | 765 | 15 | 255 | 4,000 |
| a note is on disk before its record | 2,060 | 60 | 0 | 4,000 |
| **both** | 510 | 10 | 0 | 4,000 |
| both, and a cursor leaves only once all five are read | 70 | 0 | 0 | 6,000 |
| refuse, read all five, and carry nothing | 280 | 0 | 140 | 6,000 |

**Carrying cannot go.** A keeper that is voted out with the only copy hands it over after any five have been read. Refusing that copy would lose an acknowledged message whose other two disks are gone.
Reading all five was not built. It leaves misses too, and one dead store would keep its chapters in every cursor and stream until it is voted out.

## How a keeper knows

| option, all but the last on paper | verdict |
|---|---|
| It reads the contents before its first write. | A chapter would stop with its home, and each first publish would wait. |
| The origin names a deadline. | A member could name any. |
| **The origin sends the terms, which the chapter's id vouches for.** | Chosen. Keepers of 0.4.0 ignore them. |

An origin of 0.4.0 sends none. Its publish is taken if the keeper knows the terms, or if it is under 2 s old, since no closed chapter's range has such a time.
Otherwise it hears `CatchingUp` while the keeper reads the contents, and tries again. A closed chapter says `Full`, which sends origins of both releases home.

**Rejected: finding unnoted strays in the log after a restart.** A row does not name its topic, so each start would fetch a record of every chapter, and read its contents. Holding the append back takes a dozen lines.

**Cost.** About 30 bytes in each request to a chapter, and a bundle has one chapter's records at most. A keeper's appends wait for one save whenever it notes a stray. While saves fail they do not.
Where no origin sends terms, one whose clock is over 2 s slow waits for a read of the contents, once in each chapter.

**Tests.** Those of carrying wrote late publishes, which are now refused (`a_closed_chapter_takes_no_publish…`). They now strand timely ones on a keeper that is cut off.

**Left.** `…past_the_limits_on_carrying` still fails in that form. It takes a keeper that is away with the only copies, an origin that has died, and more than 1/4096 of a disk in a day.
Carrying without a limit would let any store spend its fellows' allowances, by feeding them such copies.
