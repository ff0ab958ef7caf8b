# A flood of sockets keeps no newcomer waiting

**Found by** the tester of suspects, a model (N69 and K46, `idle_sockets_keep_users_out`). Beside 9,000 silent sockets, a publish on a new connection waited behind them, or found the kernel's queue full.

**Cause.** At most 2,048 connections could be without a token, and each had half a second's grace. So the node accepted 4,096 a second, in the kernel's order.

**Fix.**

- A socket that has sent nothing has no buffers, and counts only against `max_connections`. The 2,048 places are for guests that have spoken.
- The guest that makes way is the oldest of the address, or IPv6 /64, that has most.
- Once 2,048 more guests have been shown out than have shown a token, with no second's pause, there is no grace. So one byte on each socket does not bring the queue back.

| option | trouble |
|---|---|
| no grace at all | *reasoned*: an honest crowd's TLS handshakes evict each other |
| `TCP_DEFER_ACCEPT` | *reasoned*: connections made with SYN cookies pass it, and so does one byte |
| a cap for each address | *reasoned*: it fails behind a proxy. Taking from the largest is there just the old order. |

**A wrong guess** was that the queue for those places would empty once it had no grace to wait for. With one byte on each of the 9,000 sockets, a publish still took 0.76 s in a debug build, since the flood refilled the queue as fast as it moved. In a flood, newcomers now pass it, and the median is 0.01 s.

**Tests.** `silent_sockets_take_no_place_from_a_guest_who_speaks` in `gateway/tests/api/bystanders.rs`, and the three in `door/`.

**Cost.** In a flood, a client at the flood's own address has only as long as 2,048 more sockets take to come. So has one who is outnumbered by single sockets from thousands of addresses. A socket that never sends is closed after 120 s on every port, with no word.

**What is left.** With fewer than 2,048 free files the grace always holds, so a flood still slows newcomers there. A guest's buffers are bounded by the 2,048 places, and not by a pool.
