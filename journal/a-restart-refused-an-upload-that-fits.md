# A restart got an upload refused that fitted

**Found by** a tester, a model. With a quota of 3 MB, a file of 2 MB was refused after a restart at 1.3 MB.

**Cause.** Only the node's memory knew that the file was under way. The next piece was checked for the whole size, though the quota already counted the stored part.

**Fix.** A piece of a file that the node does not know is checked for the rest from [its offset](a-piece-gives-its-offset.md).

**Cost.** None. A client that gives no offsets still has the bug.

**Tests.** `restart_refuses_upload_that_fits`.
