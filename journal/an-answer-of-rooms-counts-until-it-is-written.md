# An answer of rooms counts until it is written

**Found by** the tester guards (a model), as N65. `unread_room_answers_take_memory` showed it: 480 connections that read nothing held a page each, in no limit.

**Cause.** A call's lease had the size of its request, and ended when the engine answered.

**Fix.** An answer leaves the engine with a lease in its user's share, which covers those that wait behind a WebSocket's blocked write. HTTP and the WebSocket hold another until the bytes are written.
Hundreds of long polls can be admitted while they hold nothing, so a read of over 16 KiB is judged again as it is answered.

**Cost.** A user who leaves 64 MiB unread gets `503`.

**Tests.** The script, and `unread_answers_use_up_their_own_users_memory_until_their_connections_end`.
