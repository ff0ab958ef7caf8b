# Stores that were stopped cleanly waited for a dead one

**Found by** the outside check of 4ed7657.

**How it showed.** One store died and the others were stopped and started. Among four stores, or after a change of group, they served nothing until it came back.

**Cause.** A stopped folder may be a backup, so three fellows must confirm that no later life exists. Four stores with one dead have two. And only a store that had been ready in the very same epoch asked at all.

**Fix.** A confirmed disk now counts as a source in a changed group too. Each group that it has been in must confirm it. And a stop leaves the note in memory as well as in the folder. If both fit, no later process has run on that machine, and among four two fellows are enough.

**Wrong guess: that two are enough whenever the folder shows no fence.** Say A, B and C go on without D, and acknowledge a message. A and B are then restored from their stopped folders, C is down, and D starts. Those three have the same folders as if C had died before the stop. So whoever serves in that case gives a hole in this one, with two disks lost. Three of four that have all rebooted therefore still wait.

**Tests.** `three_of_four_that_were_stopped_cleanly…`, `stores_that_were_stopped_cleanly…` and, for the hole, `two_restored_stores_of_four…`, in the simulator's `regrouping.rs`.

**Cost.** A file of some 40 bytes stays in `/dev/shm` after a stop, until the next start or reboot.
