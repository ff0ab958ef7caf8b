# A message that went by before its subscriber came

**Found by** the outside check of 4ed7657.

**How it showed.** In `harborline-outages.toml` at 600 nodes, seed 3, a stream said that it was live while a message was ten minutes late. All nodes were honest.

**Cause.** The message had reached one keeper when a new root started, and the root took it as gone by. That keeper's next report replaced the one that listed it. The subscriber joined up with the other three,
which got the message a moment later. The root did not send it then, and their reports waited for a next message to ride on.

**Wrong guess: that keeping the replaced report would do.** The same happens at a root that has long been live, to any subscriber whose sweep comes between the first copy and the others.

**Fix.** A start already names the messages that went by lately, and a trace of that seed showed this one among them. A subscriber that lacks one now sweeps, and sweeps again once the arrivals of one
publish can no longer be apart. A start also names for that long what only one keeper has listed.

**Test.** `a_stream_that_starts_while_one_keeper_alone_has_a_message_gets_it_within_seconds`.

**Cost.** Up to two small reads more for a stream that moves or resumes within seconds of a message. Such a message can be 11 s late.
