# A retry under another name was a second message

**Found by** a model tester, on 0.5.0.

**How it showed.** Ada renamed herself on a sibling that was cut off with one store, and sent there. Her retry through the other sibling was acknowledged. After the heal every node had both, and deleting one left the other.

**Cause.** A post's id covers its author's name, and a sibling guessed the first try's id only under names that it knew.

**Fix.** Readers merge tries by a hash that has no name: [one send is one message](one-send-is-one-message.md).

**Tests.** `retry_through_a_sibling_doubles`, and `rooms-sim`'s `tries.rs`, whose tries all differ in their names.
