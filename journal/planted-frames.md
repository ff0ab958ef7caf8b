# Segments have secret numbers

**How it showed.** By reading, and then in `store/tests/log/planting.rs`: a record held a frame with the right checksum for its place. Once the
record's header was damaged, the log listed that frame's message, with an id and an arrival of the sender's choice.

**Cause.** A checksum depends on the segment's number and the offset, and both could be guessed.

**Fix.** A log's numbers jump once to a random one of nearly 32 bits. That changes no format, and the secret is in each file's name, so no damage loses it.

**Old segments** kept their numbers, so frames still surfaced there, and the last of them even took new records. It is now closed at the first start. After damage in one, every frame
that could lie inside the damaged record is dropped. That costs up to 65 KiB of sound messages, on a store that counts as damaged anyway and copies them again.

**That lost messages,** as a tester of the fix found. Homes write in much the same order, so one flipped bit on each of three stores, in three different records, hid 203 of 400 messages. Nothing is now dropped
after a hole that is exactly as long as its header says, unless a flipped bit in that length explains it (`a_flipped_bit_in_a_segment_without_secret_numbers_costs_one_message_unless_it_holds_a_frame`, `a_length_that_is_flipped…`). Damage to a header still costs the 65 KiB.

**Not chosen.** Stepping over a bad frame by its length fails when the header is what was damaged. Checking a found frame's id against its record still lets a sender choose its dates.

## The finer rules

A segment of an earlier release has a low number. After a bad frame there, a reader also drops the frames of the next 65 KiB, unless the damage is just one frame with a sound length. Repair copies them again.
