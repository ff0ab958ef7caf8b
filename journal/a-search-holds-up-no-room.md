# A search holds up no room

**Found by** the testers chat and outside (models), as N59. `one_search_stops_all_rooms` showed it: a phrase of 128 "a" over 36 MB stopped all rooms for half a minute, while health said ready.

**Cause.** Searches ran on the one thread of all rooms, and nothing ended one. FTS5 can take the square of a phrase's length for each position.

**Fix.** Each search reads a snapshot on a thread of its own: four at a time, one for each account, and at most 5 s. The engine checks rights and texts again when it answers.
FTS5 gets only a phrase's first eight words, and the texts are checked for the rest in linear time. A round of the engine that lasts 5 s is a warning in the status.

**Options that lost.** A deadline on the rooms' own thread must be short for bystanders and long for large rooms. FTS5 does not say how far an interrupted query got, so it cannot be cut into turns.

**Cost.** A search opens a connection, and has no page cache but the system's. One that would have taken over 5 s gets `413`.

**Tests.** The script, `a_long_phrase_is_matched_whole_and_a_search_can_be_ended` and `only_a_long_round_is_a_warning`.
