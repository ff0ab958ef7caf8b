# A store that cannot save counts as silent

**First found by** the outside check of 4ed7657.

**How it showed.** A store whose disk failed, hung or was full kept beating, but could give no standing, since that waits for a save. So it was never fenced, voted out
or given up, and it blocked its fellows' restart and any `leave`. A listed store that ran on as a relay did the same. A hung disk did not show in the health check.
And stores that restarted on full file systems refused all history.

| cause | fix |
|---|---|
| Nothing timed a write. | Twenty ticks without one finishing make a stall. Ticks are counted so that a paused process is none. |
| A beat was taken for a sign of use. | A stalled store's beats say `Failed`, and fellows treat that as silence. It is then safe for the same reasons as a store that is cut off. |
| Some rules went by the link, and others by silence. | A fellow is in reach only if it is linked and not silent. |
| A new life must be saved before it answers. | `state.redb` keeps twice its length, and 512 KiB, set aside. |

A log that took writes and could not be read was missed: its store gave a standing, failed each comparison, and could not be given up. A read for the replica that has
failed or waited for 30 s now counts as a stall too. It is made again until it succeeds, since nobody asks a silent store.

**Wrong guesses.** A store whose log failed at once might have nothing to save for a minute, and was not excused in time. It now tries a save as soon as the log fails.
Setting the room aside after each save did nothing for a restart: redb cuts the file as it closes, which frees it. It is now taken again at each cut.

**Cost.** A store that can read but not save is no longer a source for repair, and its messages are copied as if it were dead.
On a file system that copies on write the room is not kept, and a store that starts there when it is full still waits for room.

**Tests.** `sim/tests/keeping/absence.rs`, and `saves_after_a_restart_need_no_more_room_than_the_file_had`.

## After a power cut, four waited for a fifth that could not write

**Found by** a tester of these fixes. No disk is proven after a power cut, so every keeper must answer, and the fifth's answer waited for a save.

An answer does two jobs: it offers messages, and it promises to remember the asker's life and view. A store whose disk has failed now gives the first without the second.
That is all that an excused store has given, so the same rule holds: one of a group of four or five, while three others have saved. It never counts as a whole disk, nor towards a fence.

**Wrong at first.** Its reads may hang too. A catch-up then named nobody in its health check, and went on waiting for 20 s after a `give-up`. Such a store is now a source only for as long as nothing else will do.
A trial then showed a store that kept such an answer for good, and waited, though the disk had been mended. Any beat now has it ask again (`a_store_that_answered_while_it_could_not_save…`).

**Tests.** `four_stores_serve_after_a_power_cut…`, `four_stores_first_copy_what_only_a_fifth_that_cannot_write_holds` and `two_stores_do_not_go_on_beside_a_third…`.

**Cost.** One flag in the answer. The four wait the 10 s in which the fifth finds that its disk has failed. Two such stores in a group, or one of three, still stop it.

## It could not even start

**Found by** a tester of that fix, who started the fifth on a disk that refuses overwrites too. It exited, so the four waited as for a dead store.

**Cause.** The state file and the log both write their unsynced parts again as they open, or a later sync would promise bytes that the kernel has dropped.

**Fix.** If the disk refuses that for want of room or as read-only, the state is read from a copy in memory, and the start counts as one after a power cut. The log notes what it owes, and writes or promises nothing else before that is done.

**Tests.** `a_store_starts_on_a_disk_that_takes_no_write_at_all` and `a_log_opens_on_a_disk_that_takes_no_writes…`. No test mounts a real file system read-only. A tester who did found that a damaged state file still stopped the start, as it could not be moved aside. It is now left for the first save to overwrite (`a_damaged_file_that_cannot_be_moved…`).

**Cost.** The log's last batch stays in memory meanwhile. Other errors, such as wrong permissions, still stop the start.
