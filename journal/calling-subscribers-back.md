# A subscriber that was cut off between two messages

**Found by** the outside check of 4ed7657.

**How it showed.** After a heal, a quiet stream was 17 to 36 s late.

**Cause.** A source dialed a subscriber whose link had failed only if a delivery was unconfirmed. But a new start, or the end of a stream, also makes the source drop a dead link. The subscriber had sent nothing, so it waited for its next beat.

**Fix.** The source dials whenever the link carried a stream, or one that the source had ended itself. It does not if the subscriber had left all its streams, which is how idle shortcuts close.

**Tests.** Those in `streams/callbacks.rs`.

**Cost.** A subscriber that has died is dialed like any absent partner.
