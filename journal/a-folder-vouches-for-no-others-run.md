# A folder that came back vouched for a run on another

**Found by** a model tester (`retry_doubles_after_folder_returns`): retries with `first_run` were second messages.

**Cause.** A start checked only those of [the note's files](memory-vouches-for-a-run.md) that were not too old, by the running time of the folder that it found. The note was of another folder, whose time had begun at zero.

**Rejected on paper: a random id for each folder.** A backup has the same id. So a run on an old backup, followed by the original, has the same bug.

**Fix.** Every file of the note is checked. The start counts those that it removes as too old.

**Test.** The case, and `a_folder_vouches_for_no_run_on_another…`. No cost.
