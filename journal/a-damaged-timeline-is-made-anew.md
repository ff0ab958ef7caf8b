# A damaged `rooms.db` is made anew

**Found by** a tester, a model (`damaged_page_stops_rooms`).

**How it showed.** One zeroed page stopped all rooms until the operator removed the file.

**Cause.** The engine only tried the same file again.

**Fix.** When SQLite calls that file corrupt, the node empties it and reads its rooms again. It carries read marks and rooms' records over if their table is readable, since the network may lack those.
It does so at most once an hour, so a failing disk does not use up users' quotas. A later release's file is left alone.

**Tests.** The script, and `a_timeline_with_a_damaged_page_is_read_again…`. The test that a useless file stops only rooms now uses a later release's.

**Cost.** What removing the file costs: all rooms are read again, and `updates` says `rebuilt`.
