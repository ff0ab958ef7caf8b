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
