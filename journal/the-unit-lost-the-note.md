# Under systemd every crash was a power cut

**Found by** the outside check of 4ed7657.

**How it showed.** With the packaged unit's settings, one dead store and two crashes stopped a group of five.

**Cause.** A store resumes after a crash by a note in `/dev/shm`. `RemoveIPC` deleted it as the process ended. `ProcSubset` hid the boot's id, without which no note was written. The node said nothing of either.

**Fix.** The unit no longer has `RemoveIPC`. The boot's id only guarded against a `/dev/shm` on a disk, so the node asks for a tmpfs instead, and warns if it can keep no note.
A note that is removed under a running node, as at a logout, is made again at the next sync. The manual's Docker command shares the host's memory, and a note's name includes the node's id for that reason.

A note in the data folder would need none of this. But a file system that is rolled back would take the note back with it, and the store would vouch for an old disk.

**Tests.** `the_packaged_service_keeps_the_note_across_a_crash`, `a_note_that_a_logout_removed_is_made_again`. The first case, which plays the unit's settings, now refuses no topic. Neither systemd nor Docker was run.

**Cost.** One `fstat` for each sync.
