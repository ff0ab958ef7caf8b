# A number that was used again made a second message

**Found by** a model tester (`reused_number_makes_two_messages`).

**Cause.** A number kept only its time.

**Fix.** It keeps 32 bits of a hash of the topic, key and payload, and another try gets `400`. That is enough, since only keepers acknowledge a numbered publish.
In the log they share eight bytes with the floor, which is now written as its distance from the number. A row of 0.5.0, or one whose floor is 2³² behind, has none after a restart.

**Tests.** The case, and `a_number_is_refused_for_another_payload…`. **Cost.** One more hash of the payload.
