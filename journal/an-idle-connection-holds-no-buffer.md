# An idle connection holds no buffer

**Found by** the stress tester, a model (N67, `idle_senders_drop_readers`). 1,500 users each sent one message of 65,000 bytes and stayed connected. They held all of `max_buffers`, so prompt readers were dropped.

**Cause.** tungstenite's input buffer never shrinks, so a connection's longest message counted until it closed. [An earlier entry](one-user-cannot-kill-a-node.md) said that this could not be helped, which was wrong.

**Fix.** The library is given nothing past the end of a frame. Between two messages it then holds only its buffers, so after a long message it is replaced by a new one, and the lease is given back.

Two more holes showed on the way. The fixer, a model, found them by reading.

- On `/v1/chat`, pings were read while their pongs waited, so a client that did not read filled the library's output at the speed of its line. Nothing is read now before the last pong has been written.
- The body of an HTTP publish counted nowhere while it came. One over 16 KiB now counts in `max_buffers`.

**Tests.** In `gateway/tests/api/bystanders.rs`: `an_idle_connection_holds_nothing_for_its_large_messages`, `pings_are_not_read_while_their_pongs_wait` and `a_body_counts_while_it_comes`.

**Cost.** Each frame's header is parsed twice, and each message over 16 KiB allocates its buffer anew. Neither was measured.
