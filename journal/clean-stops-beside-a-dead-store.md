# Stores that were stopped cleanly waited for a dead one

**Found by** the outside check of 4ed7657.

**How it showed.** One store died and the others were stopped and started. Among four stores, or after a change of group, they served nothing until it came back.

**Cause.** A stopped folder may be a backup, so three fellows must confirm that no later life exists. Four stores with one dead have two. And only a store that had been ready in the very same epoch asked at all.

**Fix.** A confirmed disk now counts as a source in a changed group too. Each group that it has been in must confirm it.

**Wrong guess: that two are enough whenever the folder shows no fence.** Say A, B and C go on without D, and acknowledge a message. A and B are then restored from their stopped folders, C is down, and D starts. Those three have the same folders as if C had died before the stop. So whoever serves in that case gives a hole in this one, with two disks lost.

**Undone: two fellows among four, if a note in memory fitted too.** A tester of the fixes got holes from that. The note says only that no later process used that path on that machine.
A and B can have run on elsewhere while D was excused, and D never hears of it. So three of four still wait for a dead store that was not excused before they stopped.

That ended when [a stop became a pause](a-stop-is-a-pause.md).

**Tests.** `three_of_four_that_were_stopped_cleanly…`, `stores_that_were_stopped_cleanly…` and, for the hole, `two_restored_stores_of_four…`, in the simulator's `regrouping` tests.
