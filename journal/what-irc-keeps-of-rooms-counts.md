# What IRC keeps of rooms counts against its user

**Found by** the fixer, a model, by reading. Each IRC connection keeps every room of its user, with up to 250 members and bans. None of that counted anywhere, and a user has 512 connections. Nor did the lines that tell of all rooms at a login.

**Fix.** The rooms count in a share of their own, a quarter of `max_buffers` for each user. Past it, a connection's rooms are held up with a notice. Over 64 KiB of such lines count in the user's buffers until they are written.

The share is in no pool. This memory lasts as long as its connections, so a pool (*reasoned*) would shut out an honest crowd. Many users together are thus bounded only by their number.

**Test.** `what_a_users_connections_keep_of_rooms_is_limited`.
