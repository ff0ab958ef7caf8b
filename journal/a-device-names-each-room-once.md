# A device names each room once

**Found by** the tester guards (a model), as N61. `add_device_stops_rooms` and `devices_fill_disk_and_memory` showed it: 90,000 repeats of a room stopped all rooms for 7 s, or grew `users.json` to 1.6 GB.

**Cause.** The list had no limit and kept repeats. Each name was compared with each room as text. The file was written anew by the number of its changes, whatever their size.

**Fix.** Over 1,000 names are refused before any is looked up, repeats are dropped, and a name is found in the sorted list of rooms.
`users.json` is also written anew once its changes outweigh its users, or 4 MiB.

**Cost.** A new device costs 16 bytes of quota for each room of the user's devices, since each change writes them all.

**Tests.** The scripts, `a_device_has_each_room_once_and_long_lists_and_queries_are_refused` and `one_large_users_changes_do_not_swell_the_file`.
