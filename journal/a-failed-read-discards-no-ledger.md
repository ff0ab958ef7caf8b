# A state file that cannot be read is not damaged (N123)

**Found by** a model that tested disks.

**How it showed.** Three stores started while reads of `state.redb` gave `EIO`. Each moved its sound file aside, and all six signed balances rolled back.

**Cause.** [The fix for failed syncs](a-failed-sync-is-no-damage.md) let a copy in memory decide, with zeros for each page that failed. That was a wrong guess. Zeros in the header are damage, and zeros in the last commit can make redb go back to the one before.

**Fix.** The copy is of every byte, or the start fails. Two neighbours of the mistake went too: a failed `stat` counted as no file, which the first save then truncated, and a save made a new file if the old one was away just then.

**Tests.** `reads_of_each_file_fail_for_a_while_and_nothing_is_lost`, and `a_file_that_is_away_for_a_while_is_not_made_afresh`. The test that demanded that an unreadable page be damage now demands that it be none.

**Cost.** A bad sector in a used page stops the node until its operator moves the file away. No node can know that all its neighbours have given their checkpoints back.
