# A handshake can fail as it writes (N1)

**Found by** the tester *stress*, a model. One datagram from anybody aborted a node, and three stopped a network.

**Cause.** The call's key was of low order, so X25519 refused the exchange. In Noise XX the host does that exchange while it writes its answer, and `Handshake::write` took a failure for a mistake in the order of messages.

**Fix.** `write` returns an `Option`. A host drops such a call, as it does any that it cannot read. A dialer ends its dial, though its read of the answer has already used both of the peer's keys.

**Test.** `a_call_with_a_key_of_low_order_gets_no_answer` tries five such keys, and the case `one_datagram_stops_a_node` real stores.

**Cost.** None: sound handshakes do the same work. On imitated slow machines, whose cores were also running builds, all 3,279 publishes were acknowledged with 106 packets each. The p99 of 506 ms missed its target there.

**Wrong guess:** that only reading depends on what a peer sent.
