# Segments have secret numbers

**How it showed.** By reading, and then in `store/tests/log/planting.rs`: a record held a frame with the right checksum for its place. Once the
record's header was damaged, the log listed that frame's message, with an id and an arrival of the sender's choice.

**Cause.** A checksum depends on the segment's number and the offset, and both could be guessed.

**Fix.** A log's numbers jump once to a random one of nearly 32 bits. That changes no format, and the secret is in each file's name, so no damage loses it.
Segments from before the upgrade keep their numbers until they expire.

**Not chosen.** Stepping over a bad frame by its length fails when the header is what was damaged. Dropping all that follows within a frame's length loses sound messages.
