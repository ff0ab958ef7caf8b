# Rooms' records have a copy beside the config

**Problem.** The manual says that the data folder needs no backup. But stores drop a record that nobody renews, and then only `rooms.db` has it.
With a retention of 20 s, 45 s off and an empty data folder, a moderator was a member, a banned account could write, and a private room was gone (`lost_data_folder_lifts_bans`).

| option | verdict |
|---|---|
| Tell operators to back up the data folder | A weaker promise, and a live copy of `rooms.db` is torn. |
| Move the records into `accounts.db` | They must commit together with the messages that were judged by them. That file is also held in memory. |
| A copy that is replaced at one stroke | Kept, as `room-records`. |

A thread writes it from a snapshot after a change, at 128 KiB/s on average at most, and at a stop. A kill can leave it behind by that pause, when `rooms.db` and the network both have the change.

A start gives the driver the rows that its rooms lack, as if their logs had brought them. Putting them into the table before the start was simpler, but then no review or notice follows them,
and `updates` relies on those after an older `rooms.db` is restored. A room that no account has is not brought back. A copy that cannot be read is never overwritten.

**Cost.** A start reads the file once, and the records are on the disk twice.
