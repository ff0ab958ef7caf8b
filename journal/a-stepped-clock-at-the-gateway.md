# A stepped clock at the gateway

**Problem.** Stamps only rose, so that a sender's messages keep their order. One publish with the clock an hour ahead held all later stamps there, and keepers refused them until a restart.
Reading on for its kind found four more: a retry kept the refused stamp for its key; a step forward expired every key, so a retry made a second
message; a WebSocket client kept the wrong time until the next greeting; and the console's chart stood still.

**Rule.** The wall clock only names times. Ages use the monotonic clock.

Stamps hold through a step back of under a minute, as NTP makes, and follow a larger one. Following every step would reorder a conversation, and holding up to the keepers'
15 minutes would misdate it for that long.

**Wrong guess: that a key can be forgotten when keepers refuse its time.** If it is three of five keepers whose clocks are wrong, two have stored the message, and a new stamp makes a duplicate. A
key gets a new stamp only when the keepers have refused the old one *and* this node's clock has since moved away from it.

[What became of such keys](idempotency.md#a-key-whose-stamp-was-wild).
