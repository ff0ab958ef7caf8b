# A piece gives its offset

**Problem.** A model tester found three bugs in [the check of a file against its quota](a-file-must-fit-its-quota.md): [a second try](a-second-upload-spent-the-quota.md), [a restart](a-restart-refused-an-upload-that-fits.md) and [downloads](a-download-spent-the-quota.md). The node had to guess which piece was a file's first.

| option | verdict |
|---|---|
| Save the uploads that are under way | It mends the restart alone. |
| Know a first piece by its hash | A file of zeros has only one piece, and a retry looks the same. |
| Check the rest from the offset, and remember nothing | Up to 16 pieces overtake each other, so a late one would count up to 1 MB twice. Two files at once would both be let in. |
| **An offset, and the furthest one that was let in** | Chosen. Each piece is checked for what lies past that. Losing the memory costs at most the double count, once. |

We only reasoned about the first three.

So no piece takes its user to the quota, in either direction. Files are told apart by room, name and size. A preview goes first, with offset 0, so that the file is checked beside it.

**Cost.** A node of 0.5.0 refuses the new field, so nodes are upgraded before clients. Asking a node what it takes would have put a fallback in three clients.

**Limits.** Without offsets, a second try within two minutes is refused only when less than a piece is left, and a restart checks the whole size again. A cancelled file keeps its rest free for 10 s.
